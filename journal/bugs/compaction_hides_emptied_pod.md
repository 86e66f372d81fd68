# In front of etcd, an emptied pod looks deleted after a compaction

Status: open.

Rewrite or delete the key when `TidemarkUnreadableValues` fires at a running cache. Tidemark's store keeps the last good version, unless the value was imported or written before 0.5.0.

**Found by** the model that fixed [overwritten pods](overwritten_pod_looks_deleted.md), and left this case.

**How it showed.** A pod on a node was overwritten with `{}`, and etcd was compacted. A cache that had been running answered that node's list with a 500. One that started gave a 200 without the pod, on which a node stops it.

**Cause.** A pod with no `spec` is damaged only if it replaces one that had a node, and etcd no longer has that version.

**Test.** `bugs/scripts/compaction_hides_emptied_pod.py` shows it.

**Tried and failed.** Nothing was built. Two runs leave the same key, value, version and revisions in etcd. In one, `{}` is written twice, and is a pod without a node, which 0.4.0 serves. In the other, `{}` is written over a pod on a node.
Taking every such value for damaged would fail all readers of pods in the first run.
