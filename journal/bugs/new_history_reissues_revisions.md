# A new history started below an earlier one whose clock was ahead

Status: fixed.

**Found by** a model tester who tried the known issues.

**How it showed.** After a restore or a wipe, the revision went back by 3.6 billion. HTTP watchers got 410, and etcd watchers heard nothing for ever.

**Cause.** A new history starts from the clock, and an etcd watch from a future revision waits.

**Fix.** [A watch from far ahead is cancelled](etcd_watch_from_other_history_waits.md), so no such client waits in silence.

**Test.** The test of that fix.

**Cost.** See there.

**Tried and failed.** The lower start itself cannot be noticed. A first restore at 12:00, and a second restore at 12:00 after one whose clock said 13:00, have the same backup, the same empty directories and the same clock. A client is misled only if it holds a revision that the new history has issued too, or one less than a million above its head. `--revision` avoids that.

That is a limit of the design, and no open bug. The manual of 0.4.0 already said that a new cluster's clock must be about right, and that a restore needs `--revision` if the clock is behind or an earlier history began at a higher number. [It still does](../../docs/operations-store.md#a-new-history).
