# A damaged object of a kind called `pods` looked deleted

Status: fixed.

**Found by** a model tester of declared kinds.

**How it showed** Its owner's list was a 200 without it at an edge and at a cache that started later, or a former owner got the 500.

**Cause** The store took every key with `pods` in it for a pod's, held the good objects for damaged, and noted a stale version or none.

**Fix** The note has a version for pods and one for other kinds. See [Agreeing on damage](../agreeing-on-damage.md).

**Test** `a_kind_that_only_resembles_pods_is_selected_as_its_own_last_good_version` in `crates/kube/tests/protocol/damage.rs`. It fails
if a key among `pods` gets only the version for pods.

**Cost** Each updated object of such a kind keeps a note of 9 bytes.

**Tried and failed** Nothing.

**Since 0.8.0** the script upgrades the store before it starts a cache, because no cache [follows a member of 0.5.0](../carry-less.md).
