# Patch repairs stored bytes

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** A patch of a label rewrites the stored data: `caf\xe9` becomes `caf\xef\xbf\xbd`. It takes plain use (a value in protobuf from the etcd port, with a string that is not UTF-8).

**Cause,** with the lines of e512f444. crates/kube/src/write/stored.rs:44 loads the stored value through the lossy `to_json`, and all of it is written back.

**Fix.** Loading notes what parsing has changed (`write/inexact.rs`). The one function that makes a write's bytes refuses with 422 if the new object still has such a value: here, any U+FFFD in an object whose stored text was not UTF-8. That covers JSON and protobuf, every verb, and `tidemark put` and `delete`. A write that replaces the text is taken, and so is a deletion that need not mark the object.

**Test.** `text_that_is_not_utf8_is_never_stored_repaired` in `crates/tidemark/tests/cluster/own_platform/writes/lossless.rs`, and `bugs/scripts/patch_repairs_stored_bytes.py`.

**Cost.** Such an object cannot be patched or marked over HTTP until its text is replaced. As at kube-apiserver, a write still gives a built-in kind Go's spelling of times, and drops protobuf fields that Kubernetes has retired.

**Not chosen.** Refusing to load the object at all. It could then be neither mended nor deleted.
