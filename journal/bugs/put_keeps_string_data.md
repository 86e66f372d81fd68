# Put keeps string data

Status: fixed.

**Found by** a model tester of real clients.

**How it showed.** `tidemark put` of a Secret with `stringData` says "written", but readers of `data` keep getting the old password and lack the new keys; `stringData` is served in clear text, which Kubernetes never does. It takes plain use.

**Cause,** with the lines of e512f444. crates/kube/src/write/whole.rs:58-121 repeats the steps of `Change::normalize` by hand and lacks `merge_string_data` (rules.rs:108), and line 120 then stores the text as given.

**The same mistake elsewhere.** Put_stores_time_that_go_refuses. The next patch over HTTP merges the stored `stringData`, so `kubectl label` changes the password (seen by hand).

**Fix.** `put` is a `Change` with the one normalization of all writes, and stores its result. The steps that `whole.rs` repeated are gone. A patch that does not name a stored `stringData` leaves it alone, so a label no longer changes a password.

**Test.** `put_stores_what_a_create_would` in `crates/tidemark/tests/cluster/own_platform/writes/commands.rs`, and `bugs/scripts/put_keeps_string_data.py`.

**Cost.** `put` stores a built-in kind in Go's spelling, which has a few empty members more. `--force` stores the exact bytes.
