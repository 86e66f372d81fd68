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

## A new cluster needs the same

**Problem.** After all members were wiped and reloaded, the store counted from 1 again. Its identity was new, so a running cache
noticed. But HTTP clients resume by revision alone, and once the new counter passed theirs they mixed two histories.

| Option | Why not |
|---|---|
| Each empty member starts its state from its own clock | They would differ |
| A field in the first membership entry | A released member that replays the log ignores the field, and diverges |
| A command after the first membership entry | A member could serve between the two, if the leader died there |
| **The restore's own command, just before that entry** | Chosen (d432d9d). No member serves until the history has an identity, and every version reads the command |

It broke 24 process tests and the simulation's checker, all of which named revisions. Those that test the main job now run on high
revisions, and the others pass `--first-revision 1`.
