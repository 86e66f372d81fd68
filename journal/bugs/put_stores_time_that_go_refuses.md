# Put stores time that go refuses

Status: fixed.

**Found by** a model tester of everyday clients.

**How it showed.** After `tidemark put` of a lease with `renewTime: 2026-03-04T05:06:07Z`, or of a pod with a time that has a space, every list of that kind failed in typed Go clients that ask for JSON.

**Cause.** `whole.rs` checked a copy, in which the times had been rewritten, and stored the original.

**Fix.** As for [put keeps string data](put_keeps_string_data.md).

**Test.** `put_stores_what_a_create_would` in `crates/tidemark/tests/cluster/own_platform/writes/commands.rs`, and `bugs/scripts/put_stores_time_that_go_refuses.py`.

**Cost.** None.
