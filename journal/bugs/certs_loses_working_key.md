# A failed renewal had already replaced the key

Status: fixed.

**Found by** a model tester of the operator's tools, by reading.

**How it showed.** If the certificate could not be written, the new key lay beside the old certificate. Neither file was synced.

**Cause.** Each file was written and renamed in turn.

**Fix.** Both are written and synced before either is renamed.

**Test.** `a_renewal_that_cannot_write_its_certificate_keeps_the_working_key` in `crates/tidemark/tests/cluster/certs.rs`.

**Cost.** Two syncs for each certificate. A kill between the two renames still leaves the new certificate as `NAME.crt.new`.

**Tried and failed.** Nothing.
