# Resume across end of override

Status: open.

**Found by** a model tester of other testers' leads.

**How it showed.** An informer that listed the other etcd's objects resumes from memory with no 410, and keeps objects that do not exist. It takes an operator's step (`--etcd-servers-overrides` is removed), and the other etcd's revision must be one that this etcd still has.

**Cause,** with the lines of e512f444. crates/gateway/src/kinds/supplier.rs:168-186: a kind that goes from `Elsewhere` to shown keeps its `defined_at`.

**Fix.** None has been tried.

**Test.** `bugs/scripts/resume_across_end_of_override.py`, which is expected to fail.
