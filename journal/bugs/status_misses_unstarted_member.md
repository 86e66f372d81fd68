# `status` misses a member whose URL leads to another server

Status: open.

`tidemark member list` shows such a member as not started. Remove it, and add it with the right URL.

**Found by** a model tester of the latest fixes. 0.4.0 has it too.

**How it showed.** A member was added under another name of the first member's address, or with a cache's etcd port. `status` showed the first member twice, printed no problem, and exited with 0.

**Cause.** `store_rows` in `crates/tidemark/src/status.rs` asks each listed member's URL, and makes a row of whoever answers. It never checks that every listed id has answered.

**Test.** `bugs/scripts/status_misses_unstarted_member.py`.

**Tried and failed.** No change was built.
