# In front of an etcd with TLS, a restarted cache served no resume

Status: fixed.

**Found by** a model tester of certificates and guards.

**How it showed.** After a restart every HTTP watch from before the start waited 15 s and got 429, for good on a quiet store.

**Cause.** Over TLS, etcd accepts a streaming call that it lacks, and refuses it in the trailers. The cache took that late `Unimplemented` for a member that does not answer. It kept waiting for a slice, and never fetched the older events.

**Fix.** `Unimplemented` means that the member serves no slices, whenever it arrives.

**Test.** `sources::a_stream_that_ends_as_unimplemented_shows_that_its_member_serves_no_slices` in `crates/mirror` failed without the fix. The script is `bugs/scripts/tls_etcd_blocks_resumes.py`.

**Cost.** None.

**Tried and failed.** Nothing.
