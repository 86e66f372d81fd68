# Put keeps string data

Status: open.

**Found by** a model tester of real clients.

**How it showed.** `tidemark put` of a Secret with `stringData` says "written", but readers of `data` keep getting the old password and lack the new keys; `stringData` is served in clear text, which Kubernetes never does. It takes plain use.

**Cause,** with the lines of e512f444. crates/kube/src/write/whole.rs:58-121 repeats the steps of `Change::normalize` by hand and lacks `merge_string_data` (rules.rs:108), and line 120 then stores the text as given.

**The same mistake elsewhere.** Put_stores_time_that_go_refuses. The next patch over HTTP merges the stored `stringData`, so `kubectl label` changes the password (seen by hand).

**Fix.** None has been tried.

**Test.** `bugs/scripts/put_keeps_string_data.py`, which is expected to fail.
