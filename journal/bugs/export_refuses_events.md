# An export takes an Event that was written through a cache for a lock

Status: fixed.

**Found by** a model tester of the store's latest fixes.

**How it showed.** The manual and the changelog say that the export's refusal of keys with a lease spares Kubernetes' own. One Event was created through a cache's HTTP API. The export refused it, and
advised to stop its program and wait until the key has gone, or to use `--no-locks-under`. It showed in 2 runs of 2, and neither with a config map nor before
[that refusal](export_misses_read_write_lock.md). Nothing is lost.

**Cause.** `is_from_kube_apiserver` (`crates/tidemark/src/migrate/locks.rs:52`) passes only protobuf and encrypted values, and the Event that a cache writes is neither. By reading, the same holds for a
kube-apiserver that stores JSON.

**Fix.** The export also passes JSON whose `apiVersion` is `v1` and whose `kind` is `Event` or `Endpoints`.

**Test.** `an_export_refuses_a_held_lock_before_it_copies` and `bugs/scripts/export_refuses_events.py`.

**Cost.** The export parses each such value once more.
