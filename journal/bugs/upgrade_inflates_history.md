# An upgraded member takes several times `--history-bytes`, far past the sizing rule

Status: fixed.

**Found by** a model tester of upgrades from 0.6.0.

**How it showed.** A store of 0.6.0 with `--history-bytes 128MiB` and 2 MB of live data took 48,640 rewrites of one value of 16 KB, base64 like a bundle of certificates. Restarted, 0.6.0 peaked at 85 MiB. This release peaked at 847 to 849 MiB before it served, in 3 runs of 3. With unrelated values the peaks were 190 and 199 MiB. An upgraded follower of a leader of 0.6.0 also grew to 828 MiB under that load, beside 79 and 66 MiB (2 runs of 2). Once all were upgraded, the metric of the history fell to the limit, but the idle members still had that memory 36 s later. The changelog says that the sizing rules stand, and that the history holds fewer events. At the default of 2 GiB the same ratio would give 13 GiB where the rule gives 3 GB (not run). Every start needs that memory, and 0.6.0 refuses an upgraded directory. 0.6.0 does not have this bug.

**Cause.** 0.6.0 counts such a value as an eighth of its length. `Value::from_code` (crates/history/src/value/mod.rs:118) now holds it whole, for all of the history in the snapshot and the log. Only the leader compacts, by its own count, and only once it has loaded everything (crates/store/src/retention.rs:75).

**Fix.** A member keeps a value of 0.6.0 as that release packed it, if that is shorter, and so do the events in its snapshots. Live values are packed anew when a snapshot is written or read, so a base goes with the last old event.
Every count, block and feed gets the form that the value has by itself, so [no length tells of a base](../no-shared-bases.md).

**Test.** `the_history_of_an_earlier_release_stays_small_and_takes_its_base_with_it` and `bugs/scripts/upgrade_inflates_history.py`.

**Cost.** Such a value is packed each time that it is sent. For live values that came by the log, that lasts until they are rewritten or read from a snapshot.

**What failed.** Dropping old events while loading was rejected unbuilt. A transaction may read the past, so members with different pasts could apply it differently.
