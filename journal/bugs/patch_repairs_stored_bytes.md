# Patch repairs stored bytes

Status: open.

**Found by** a model tester of other testers' leads.

**How it showed.** A patch of a label rewrites the stored data: `caf\xe9` becomes `caf\xef\xbf\xbd`. It takes plain use (a value in protobuf from the etcd port, with a string that is not UTF-8).

**Cause,** with the lines of e512f444. crates/kube/src/write/stored.rs:44 loads the stored value through the lossy `to_json`, and all of it is written back.

**Fix.** None has been tried.

**Test.** `bugs/scripts/patch_repairs_stored_bytes.py`, which is expected to fail.
