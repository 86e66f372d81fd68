# A failed renewal had already replaced the key

Status: fixed.

**Found by** a model tester of the operator's tools, by reading.

**How it showed.** If the certificate could not be written, the new key lay beside the old certificate. Neither file was synced.

**Cause.** Each file was written and renamed in turn.

**Fix.** Both are written and synced before either is renamed.

**Test.** `a_renewal_that_cannot_write_its_certificate_keeps_the_working_key` in `crates/tidemark/tests/cluster/certs.rs`.

**Cost.** Two syncs for each certificate.

**What is left.** Two files cannot be renamed at once, so a kill between the renames leaves the new key beside the old certificate. That loses nothing: a running server keeps the pair that it has, and the same command, run again, renews both. If the kill hits a new authority, the next run refuses because `ca.crt` is missing, and that key has signed nothing yet. Both were tried, with `strace` killing the command at its second rename.

**Tried and failed.** Nothing.
