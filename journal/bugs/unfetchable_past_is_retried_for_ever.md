# A resume whose events never come gets 429 for as long as nobody writes

Status: fixed.

**Found by** a model tester of the latest fixes to namespaces, upstreams and failed fetches.

**How it showed.** [A watch](../../docs/guarantees.md#the-five-promises) delivers its changes, or fails as "too old". 800,000 config maps were deleted from etcd in one call, a pod was added, and a cache started.
A watch of pods resumed from before the deletion. Each fetch ended with "no answer", and the client got 429 until the test ended after 107 s, with a window of 10 s. So it never learned of the pod,
though a list worked, and etcd was asked for the deletion again and again. The machine was busy, so a quiet one may take a larger deletion. The script forces the failure with a relay.
With ten writes a second, the 410 comes once the window moves.

0.6.0 passes the script with a 410 after 6 s. But it tells only those who wait just as it gives up, and with the large deletion a lone client missed those moments for 70 s there too.

**Cause.** Since [the last fix](failed_fetch_expires_resume.md), `has_failed_to_fetch` (`crates/mirror/src/views.rs:81`) turns any number of failures into a retry. That entry counts on the window
to move on, or on a compaction. But `Ingest::trim` stops the backfill only when the floor rises, which takes writes, and etcd does not compact by default.
A few rounds of failure at one segment could raise `oldest`.

**Fix.** From the seventh failed round in a row, those who waited for it are "too old". That revision is not remembered, so the next client gets a new round. Raising `oldest` would have failed all later ones too.

**Test.** `a_client_whose_events_never_come_lists_again_and_spoils_no_later_resume` in `crates/tidemark/tests/cluster/needless_relists.rs`, and the script. Its case `large` was not run again.

**Cost.** Failures that last over 30 s cause a relist.

**What failed.** A bound of three rounds: a chained cache used those up within one read.
