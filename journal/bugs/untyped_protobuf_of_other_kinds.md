# Damaged protobuf that names no kind fails all readers of its collection

Status: open.

Rewrite or delete the key that the error names. Pods are [not affected](untyped_protobuf_loses_good_version.md).

**Found by** the model that fixed it for pods.

**How it showed.** A lease was overwritten with protobuf whose envelope named no kind, and whose holder was a number. After a compaction a cache started, and answered a list of another lease, by its label, with a 500.

**Cause.** The store knows no collections. It cannot tell such a value from a good object of some other kind, so it keeps no last good version beside it.

**Tried and failed.** I set two ways aside without building them. Keeping the version before every such value doubles the memory of good objects, and still loses the good one at the second bad write. Guessing the kind from the key breaks [the rule](../agreeing-on-damage.md) that the store never passes over a version that a cache serves, and would turn this error into a wrong answer.
