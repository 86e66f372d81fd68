# An exported lone store that restarts overtakes its etcd, where a watch then misses changes

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** A lone store was exported with the bump that the command printed, and restarted before step 5 stopped it. It then served reads at a revision two million above the etcd's. A reader that had listed there watched at the etcd from that revision, and got neither the next write nor an error.
The manual lets readers keep running, and promises that they relist. It takes a restart between steps 4 and 5, and a client of the etcd API.

**Cause.** `skip_ahead` in `crates/store/src/lone_start.rs` raises the revision to the clock even while the store is read-only, since `Command::Raise` is no write. `bump_above` in `crates/tidemark/src/migrate/export.rs` keeps the etcd at or behind the clock on purpose, so every such restart overtakes it. etcd waits silently for a future revision.

**Fix.** A lone store that starts read-only keeps its revision, since it issues none. It skips when its alarm is lowered, before it takes a write.

**Test.** `store::lone_restarts::a_read_only_lone_store_skips_only_when_its_alarm_is_lowered`. The script is `bugs/scripts/restarted_lone_store_overtakes_export.py`.

**Cost.** If the directory is an old copy that was made while the store was read-only, a watch from a lost revision hears "too old" only when the alarm is lowered.

**Not chosen.** Stopping the store at the end of an export, or refusing reads after the restart, would cut off the readers that the manual lets keep running. The second would also break an import that is run again.
