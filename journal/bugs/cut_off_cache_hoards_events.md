# A cache that had lost etcd kept every event of kube-apiserver

Status: fixed.

**Found by** a model tester of the cache in front of Kubernetes.

**How it showed.** It grew from 97 to 584 MB after 300 MB of writes to one config map.

**Cause.** A shown version waited until the store named it, and nothing counted those.

**Fix.** A kind has one budget for all that waits: shown versions that the store has not named, the store's events that have not been shown, and a window that cannot be trimmed before its list. It is the window's limit, and at least 64 MiB. Beyond it the history ends with 410, and the watch at kube-apiserver is closed until the store answers. Events that come before a history can begin have the same budget.

**Test.** `what_waits_for_either_source_is_bounded_in_bytes` in `crates/cache` failed with the fix taken out. In the script the cache now stays at 217 MB. The script is `bugs/scripts/cut_off_cache_hoards_events.py`.

**Cost.** The kind is listed again after such an outage.

**Tried and failed.** Nothing.
