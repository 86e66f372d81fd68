# Catching up holds two histories

Status: open.

**Found by** a model tester of the store.

**How it showed.** A running follower that installs a snapshot holds its old history and the new one together: 4.5 GB with the default 2 GiB of history and 5 MB of live data. A member that is sized by the manual would be killed for memory just as it catches up. It takes an ordinary fault (a follower is paused or cut off until it needs a snapshot).

**Cause,** with the lines of e512f444. crates/mvcc/src/machine.rs:251 (`restore`) builds the whole new history, and :329 (`switch_to`) keeps the old one until `publish`. Nothing drops the old events first, although the snapshot is already on the disk.

**Fix.** A member frees its events before it reads a snapshot. It keeps those that an idle watcher is about to read.

**Test.** `the_old_events_are_freed_before_the_snapshot_is_read` and `bugs/scripts/catching_up_holds_two_histories.py`.

**Cost.** A watcher at that member that is itself behind [has to resume](catching_up_cancels_recent_resume.md).

**What is left.** On a busy machine, the peak lay between 2.5 and 4.5 GB in 13 runs of two builds, and two of them failed the script. We suspect that the allocator keeps what one thread has freed while another reads the snapshot, but have not traced it.
