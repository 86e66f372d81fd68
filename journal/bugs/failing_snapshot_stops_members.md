# A snapshot that does not fit takes the log's room, and stops members whose disks are not full

Status: fixed.

**Found by** a model tester of the core.

**How it showed.** [The manual](../../docs/storage.md#when-the-disk-fails) says that a member which cannot write a snapshot tries again while the log grows, and the runbook says that a full disk
is the usual reason. Three members held 100 MB, each on an ext4 with 80 MB free, which is less than the manual asks for. A client wrote while the snapshot was being written. In 3 runs of 3, one or
two members stopped with "No space left on device", and then had 67 MB free. With two stopped, the store was down. The script times its writes. With a steady 1 MB a second for 30 s, a member stopped
in 1 run of 2. All members take their snapshots at about the same time, so `SnapshotsFailing` may leave the operator no time. 0.6.0 has it too.

**Cause.** `save` (`crates/consensus/src/engine/snapshots.rs`) writes its temporary file until the file system has no block left. An append to the log that comes before that file is freed fails,
which stops the member. The snapshot is tried again every 4 s, so the risk keeps returning. Nothing checks the free space first, or keeps room for the log. `fetch` writes in the same way.

**Fix.** A snapshot is given up before it would leave less than 32 MiB free, or less than it has taken, if that is smaller. `fetch` is unchanged, since the log gets no entries meanwhile.

**Test.** `a_snapshot_that_does_not_fit_leaves_room_for_the_log`, and `bugs/scripts/failing_snapshot_stops_members.py`.

**Cost.** A snapshot that would only just have fitted now fails. A quota that `fstatvfs` does not show is not seen.
