# In front of kube-apiserver, watches with nothing to read got 410 when other writes overflowed the window

Status: fixed.

**Found by** a model tester of clients and connectors, who read the code.

**How it showed.** 40 watchers of a selector that matched nothing all got 410 while config maps larger than `--window-bytes` were written.

**Cause.** [The mirror's trim spares idle watchers](quiet_watch_falls_out_of_window.md), and that of each kind's history did not.

**Fix.** Both now use one function, in `crates/mirror/src/grace.rs`.

**Test.** `the_trim_by_size_spares_recent_events_until_an_idle_watcher_has_had_its_turn` in `crates/cache` failed with the fix taken out. The script is `bugs/scripts/quiet_watch_falls_out_at_gateway.py`.

**Cost.** Each kind's window can exceed its limit for 5 s.

**Tried and failed.** A test in `compat/suite` with 1,200 such writes passed without the fix, since it could not force a trim to come before the watchers.
