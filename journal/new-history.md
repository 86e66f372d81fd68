# Choosing the revision after a restore

**Problem.** A restored store must start above every revision ever issued
(kubernetes/kubernetes#107457). The backup does not know how far the old cluster got, and a second
restore of one backup does not know of the first.

| Option | Fails when |
|---|---|
| Backup's revision plus a constant, as with etcd's `--bump-revision` | The same backup is restored twice: both start at the same number |
| Ask the caches or the old members | They are gone too, or a client saw more than they did |
| A random epoch in the high bits | Half the time it is lower than the one before |
| A counter written back into the backup file | The file was copied, or is read-only |
| Microseconds since 1970 | The operator's clock is behind by more than the time since the last restore, or a store sustains a million revisions a second |

**Choice: the clock**, read once, by the operator's command. No server's answer depends on it. The
number is about 1.8 × 10^15, below the 2^53 that JSON tools hold exactly. A clock that is plainly
wrong (at or below the backup's revision) is refused, and `--revision` overrides it.

etcd restores on every member, which works because its result is a function of the flags. Ours draws
an identity and reads a clock, so it runs on one member. The others start empty and refill as they
would after losing a disk, which needed no new code.
