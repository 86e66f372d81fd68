# Defaults multiply one write

Status: fixed.

**Found by** a model tester of the tests and the design.

**How it showed.** One create of 600 KB grows a cache by over 640 MiB, although the list may have ten items. 900 KB took 1.5 GB; 3 MB with a default of 200 bytes took 0.9 GB. It takes one writer sending odd input; a schema with a default inside a list's items.

**Cause,** with the lines of e512f444. crates/kube/src/schema/normalize.rs:76 copies the default into every item before any limit is checked, and the write is charged only for its body.

**The same mistake elsewhere.** One_write_takes_gigabytes and small_patches_hold_up_gets are other expansions in the same step; their fixes would leave this one.

**Fix.** A write has one budget of bytes (`write/budget.rs`). Parsing, copying, patching, defaulting and validation pay before they build, and the write gets 413 when it is spent. A write starts with 2 MiB. If that is too little, it starts over with 32 MiB and then with 320 MiB, for which it waits in a fair queue, and which it uses only on the threads for large jobs. No object is stored that takes over 48 MiB when parsed, so that later writes can afford its copies.

**Test.** `defaults_do_not_multiply_a_write` in `crates/tidemark/tests/cluster/own_platform/writes/budget.rs`, and `bugs/scripts/defaults_multiply_one_write.py`.

**Cost.** An object may have about 60,000 small maps, or 1.5 million numbers. A large write may do its first steps up to three times, and only two of the largest run at once.

**Not chosen.** A larger multiple of the body's length. A patch or a default has no such bound.
