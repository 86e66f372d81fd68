# A burst of writes makes idle watches of namespaces "too old"

Status: fixed.

**Found by** a model tester of the latest fixes to namespaces, upstreams and failed fetches.

**How it showed.** [The manual](../../docs/guarantees.md#the-five-promises) says that an open watch with nothing to read never becomes too old. 20 agents watched the namespaces at a cache with
`--window-bytes 2MiB`. A client deleted 3 MB of pods at a time, which changed no namespace. In 3 runs of 3, 18 to 20 of the watches got 410. Watches of services go on.
It takes more events within 100 ms than the window holds, so with the default it would take a deletion of over 1 GiB. 0.6.0 does not have it.

**Cause.** A watch of namespaces catches up every 100 ms, and ends if the window has passed it (`Window::catch_up`, `crates/mirror/src/source/namespaces/mod.rs:97`). The window is trimmed every 50 ms.
`floor_by_size` spares the events of a watcher that only waits for its turn, but `first_awaited` counts only cursors that have been polled, and this one never is.

**Fix.** Each catch-up moves that cursor on and marks it as idle (`Cursor::skip_through`), so the window waits for it as for any other watcher. The cursor also
decides whether an event was lost, since the window's floor can pass revisions that had none.

**Cost.** While namespaces are watched, the window can exceed its limit by 100 ms of events, within the bound that holds for all idle watchers.

**Test.** `an_idle_watch_of_namespaces_outlasts_revisions_larger_than_the_window` and `bugs/scripts/burst_expires_idle_namespace_watch.py`.
