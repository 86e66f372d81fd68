# Patch refuses negative index

Status: open.

**Found by** a model tester of real clients.

**How it showed.** A JSON patch that names a list's last item as `-1` gets 422. It takes plain use.

**Cause,** with the lines of e512f444. Patch.rs:78 passes it to a library that follows the RFC.

**The same mistake elsewhere.** An `add` with no `value` gets 400, where kube-apiserver takes it for null.

**Fix.** None has been tried.

**Test.** `bugs/scripts/patch_refuses_negative_index.py`, which is expected to fail.
