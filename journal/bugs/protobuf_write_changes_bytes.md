# Protobuf write changes bytes

Status: fixed.

**Found by** a model tester of writes over HTTP.

**How it showed.** A write in protobuf is confirmed with every byte that is not UTF-8 replaced by U+FFFD, so a binary key in a Secret's `stringData` (32 bytes) is stored as 80 other bytes, and a Latin-1 file in a ConfigMap is changed. It takes plain use (client-go with its default settings, and a string that is not UTF-8).

**Cause,** with the lines of e512f444. crates/kube/src/write/body.rs:184 turns every protobuf body into a `serde_json::Value`, and crates/kube/src/protobuf/to_json.rs:237 writes strings lossily.

**The same mistake elsewhere.** `load` (crates/kube/src/write/stored.rs:44) does it to the stored value: a delete that only marks an object from the etcd port rewrote its data (seen), and by reading so do any patch, a status write and `tidemark put`.

**Fix.** A body in protobuf with a string that is not UTF-8 gets 400, as one in JSON always did. The message names the fields that hold bytes. For stored values, see [patch repairs stored bytes](patch_repairs_stored_bytes.md).

**Test.** `a_body_is_refused_if_its_bytes_or_numbers_would_change` in `crates/tidemark/tests/cluster/own_platform/writes/lossless.rs`, and `bugs/scripts/protobuf_write_changes_bytes.py`.

**Cost.** kube-apiserver takes such a write, and Tidemark does not.

**Not chosen.** Carrying the bytes through. Patches, schemas and answers all work on `serde_json::Value`, whose strings are UTF-8.
