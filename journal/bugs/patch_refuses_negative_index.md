# Patch refuses negative index

Status: fixed.

**Found by** a model tester of real clients.

**How it showed.** A JSON patch that names a list's last item as `-1` gets 422. It takes plain use.

**Cause,** with the lines of e512f444. Patch.rs:78 passes it to a library that follows the RFC.

**The same mistake elsewhere.** An `add` with no `value` gets 400, where kube-apiserver takes it for null.

**Fix.** Negative indexes in `path` and `from` are counted from the end of their list before the library gets the operation.

**Test.** `a_negative_index_counts_from_the_end_of_its_list` in `crates/kube/tests/protocol/writes.rs`, and `bugs/scripts/patch_refuses_negative_index.py`.

**Cost.** None.
