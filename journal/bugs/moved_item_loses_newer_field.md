# Moved item loses newer field

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** A JSON patch that removes one container deletes that member from another, and gets 200. It takes plain use (a built-in kind in JSON, with a member that Tidemark's types lack).

**Cause,** with the lines of e512f444. crates/kube/src/write/stored.rs:88 looks for the stored member at the same index of the list.

**Fix.** An unknown member stays if the stored object has one of that name in the same Go type, wherever that is. So it survives a move to another index or list, by a patch or by an update. It also gets its parent back, if Go would leave that out as empty.

**Test.** `a_field_of_a_newer_kubernetes_moves_with_its_item` in `crates/tidemark/tests/cluster/own_platform/writes/lossless.rs`, and `bugs/scripts/moved_item_loses_newer_field.py`.

**Cost.** A client may add the same member to another container, with no warning.
