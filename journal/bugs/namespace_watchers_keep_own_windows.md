# Each idle watcher of namespaces takes megabytes while namespaces come and go

Status: fixed.

**Found by** a model tester of the latest fixes to namespaces, upstreams and failed fetches.

**How it showed.** [The manual](../../docs/deployment.md#sizing) counts 64 KB for each connection. 500 agents each watched the namespace `default` at a standalone cache, and had nothing to read.
Meanwhile 10,000 pods came and went, each alone in its namespace, and never more than 100 at a time. The cache grew by 1,800 MiB in 2 runs of 2, or 3.6 MiB for each watcher, while its window held 18 MiB.
If a config map keeps each namespace in place, it grows by 43 MiB. 0.6.0 does not have it, and grows by 22 MiB. A debug build showed it.

**Cause.** [The last fix](namespace_watchers_stall_cache.md) shares the walk, but not its outcome. `Window::extend_to` (`crates/mirror/src/source/namespaces/mod.rs:105`) puts every transition
into each watcher's own history, with a tombstone of its own, whatever the selector. It trims that history only at 16 MiB, and neither by age nor by what has been sent. Nothing counts those bytes.

**Fix.** A watcher's window drops what that watcher has read or does not want. One that has stopped reading still holds up to 16 MiB, until its stall timer ends it.

**Test.** `watchers_with_nothing_to_read_keep_no_events` in `crates/tidemark/tests/cluster/http_api/namespaces.rs`, and the script.

**Cost.** None. One window for all watchers would also share the work for each transition, but was not tried.
