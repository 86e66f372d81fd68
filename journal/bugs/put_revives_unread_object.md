# Put revives unread object

Status: open.

**Found by** a model tester of other testers' leads.

**How it showed.** `tidemark put` without `--force` gives an object that is being deleted a new uid, and takes its mark away. It takes an operator's documented step, on an object that a newer Kubernetes wrote.

**Cause,** with the lines of e512f444. crates/kube/src/write/whole.rs:75-77 takes "does not convert" for "there is none".

**Fix.** None has been tried.

**Test.** `bugs/scripts/put_revives_unread_object.py`, which is expected to fail.
