# A slow streamed list never ends while other resources are written heavily

Status: open.

**Found by** a model tester of storms in miniature.

**How it showed.** A client that keeps reading should get its state in the end. With `--window-bytes 16MiB`, a steady reader was cut off at about 2,850 of 6,000 pods three times in a row, by 120 MB of writes to config maps. No pod had changed. With 45 MB it got in step.

**Cause.** `crates/cache/src/http/transfers.rs` charges an answer with the replaced values of all keys.

**Fix.** Not tried yet. Count only what the answer keeps alive, or let the oldest answer finish.

**Test.** `bugs/scripts/slow_state_begins_again_for_ever.py`, which is expected to fail.
