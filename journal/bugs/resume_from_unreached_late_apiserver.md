# An informer keeps the old form if it listed at a late kube-apiserver that no cache has asked

Status: open.

Restart the informer.

**Found by** the author of [the fix for a late kube-apiserver](resume_after_late_definition.md), which leaves it.

**How it showed.** A CRD gained a default. An informer listed directly at a kube-apiserver that had not heard of that, and that the cache did not reach. It then resumed at the cache with no 410.
By reading, the same holds if a kube-apiserver has heard of the change but takes over 1 s to apply it, unless a cache follows the kind there until it has.

**Cause.** The [floor](../floors.md) rises only for a lateness that some cache has seen. An informer that moves between two kube-apiservers has the same fault.

**Test.** `bugs/scripts/resume_from_unreached_late_apiserver.py`, which is expected to fail.
