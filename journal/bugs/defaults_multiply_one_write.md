# Defaults multiply one write

Status: open.

**Found by** a model tester of the tests and the design.

**How it showed.** One create of 600 KB grows a cache by over 640 MiB, although the list may have ten items. 900 KB took 1.5 GB; 3 MB with a default of 200 bytes took 0.9 GB. It takes one writer sending odd input; a schema with a default inside a list's items.

**Cause,** with the lines of e512f444. crates/kube/src/schema/normalize.rs:76 copies the default into every item before any limit is checked, and the write is charged only for its body.

**The same mistake elsewhere.** One_write_takes_gigabytes and small_patches_hold_up_gets are other expansions in the same step; their fixes would leave this one.

**Fix.** None has been tried.

**Test.** `bugs/scripts/defaults_multiply_one_write.py`, which is expected to fail.
