# Small patches hold up gets

Status: fixed.

**Found by** a model tester of writes over HTTP.

**How it showed.** A JSON patch of 850 bytes, on 32 connections, raises other clients' median get from 2 ms to 1.3 to 2.1 s, and the cache from 75 to 800 MiB on three cores. Padded to 40 KB it delays nobody. It takes one node with `owner-writes`, sending odd input.

**Cause,** with the lines of e512f444. crates/cache/src/http/write/swap.rs:93 and :333 choose the thread and the memory by the size of the body, but `copy` may add 3 MiB (crates/kube/src/write/patch.rs:99). That work runs on the threads that serve requests, outside every queue.

**The same mistake elsewhere.** A list of `{}` takes 300 times its length, where `COPIES` counts 8 (seen: 1 MB took 320 MiB).

**Fix.** A patch pays for its copies from the budget of [defaults multiply one write](defaults_multiply_one_write.md). After 2 MiB it leaves the threads that serve requests, and waits for memory.

**Test.** `a_json_patch_pays_for_what_it_copies` in `crates/tidemark/tests/cluster/own_platform/writes/budget.rs`, and `bugs/scripts/small_patches_hold_up_gets.py`.

**Cost.** None.
