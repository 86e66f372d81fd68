# Catching up holds two histories

Status: fixed.

**Found by** a model tester of the store.

**How it showed.** A running follower that installs a snapshot holds its old history and the new one together: 4.5 GB with the default 2 GiB of history and 5 MB of live data. A member that is sized by the manual would be killed for memory just as it catches up. It takes an ordinary fault (a follower is paused or cut off until it needs a snapshot).

**Cause,** with the lines of e512f444. crates/mvcc/src/machine.rs:251 (`restore`) builds the whole new history, and :329 (`switch_to`) keeps the old one until `publish`. Nothing drops the old events first, although the snapshot is already on the disk.

**Fix.** A member frees its events before it reads a snapshot. It keeps those that an idle watcher is about to read.

**Test.** `the_old_events_are_freed_before_the_snapshot_is_read` and `bugs/scripts/catching_up_holds_two_histories.py`.

**Cost.** A watcher at that member that is itself behind [has to resume](catching_up_cancels_recent_resume.md).

## A second cause

On a busy machine, the peak still lay between 2.5 and 4.5 GB in 13 runs, and two of them failed the script. We suspected the allocator, which was wrong.
The follower had been paused while it saved a snapshot of its own. That one rests as it goes, so it outlasted the fetch, and its frozen state held the old history.
With the pause at such a moment, the follower took 3,489 MiB and was still saving after it had caught up. Three plain runs took 2,505 to 2,565.

**Fix.** Once a fetched snapshot is on its disk, a member gives up the one that it is saving, and installs the new one only after that state is dropped.
Without that wait, the old history was freed on one thread while another read the new one, and five runs took 2,569 to 3,091 MiB. With it, three took 2,508 to 2,685.

**Test.** `a_follower_that_installs_a_snapshot_gives_up_the_one_that_it_is_saving`, and the script's case `saving`.

**Cost.** The installation waits for a write or sync of the other file that is under way.

**What is left.** With `MIMALLOC_ARENA_PURGE_MULT=0`, which makes freeing slow, two runs still took 2,866 and 3,623 MiB, against 3,212 to 4,288 without the wait.
So another thread may sometimes be the last to hold the old history. We have not traced that. By reading, a backup that is being taken from that member still holds the old state.

## A third cause, by reading

0.7.0 later failed the script four times in four, with 3,800 to 4,200 MiB. On a busy machine we could not repeat that: b8c69d65 took 2,488 to 2,670 in three runs.
But two tasks always hold a view for up to 100 ms, so it is they that free the old events. On many idle cores, much of a snapshot is read in that time.

**Fix.** A member that drops 64 MiB or more waits until it has been freed, for at most 2 s (`crates/store/src/replica.rs`).

**Test.** `a_restore_waits_until_another_thread_has_let_go_of_a_large_history`.
