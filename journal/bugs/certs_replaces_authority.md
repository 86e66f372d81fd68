# `certs` replaced an authority in silence

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** Eight first calls at once left certificates of a lost authority. With `ca.crt` and `ca.key` kept elsewhere, a renewal made a new authority and replaced a working certificate.

**Cause.** The command looked and then wrote, with no lock, and a renewal did not compare issuers.

**Fix.** The command locks the directory. A renewal needs the old certificate's signature to be from an authority in `ca.crt`, and no authority is made beside certificates of a missing one, unless `--overwrite` is given. `--serving-like` compared issuers by name, which all of these authorities share, and now checks the signature too.

**Test.** `a_call_waits_for_another_that_is_making_the_authority` and `nothing_is_renewed_under_another_authority` in `crates/tidemark/tests/cluster/certs.rs`.

**Cost.** Replacing a certificate whose authority has left `ca.crt` needs `--overwrite`.

**Tried and failed.** A test that started eight calls at once passed without the fix, so the test now holds the lock itself.
