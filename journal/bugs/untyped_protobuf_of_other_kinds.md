# Damaged protobuf that names no kind fails all readers of its collection

Status: fixed.

**Found by** the model that fixed it for pods.

**How it showed.** A lease was overwritten with protobuf whose envelope named no kind, and whose holder was a number. After a compaction a cache started, and answered a list of another lease, by its label, with a 500.

**Cause.** The store knows no collections. It cannot tell such a value from a good object of some other kind, so it keeps no last good version beside it.

**Fix.** The store knows its collections, and [refuses such a value](../refusing-damage.md).

**Test.** `damaged_protobuf_is_refused_although_it_leaves_out_its_type` in `crates/kube/tests/protocol/damage.rs`, and the script.

**Cost.** The store refuses a put that etcd takes.

**Tried and failed,** before that. I set two ways aside without building them. Keeping the version before every such value doubles the memory of good objects, and still loses the good one at the second bad write. Guessing the kind from the key breaks [the rule](../agreeing-on-damage.md) that the store never passes over a version that a cache serves, and would turn this error into a wrong answer.
