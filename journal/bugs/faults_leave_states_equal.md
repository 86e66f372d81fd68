# What can give a member a wrong state

Status: no bug.

**Found by** a model that read the manual's limits: a member with a wrong state answers from it until a digest finds it. We looked for a way to bring that about within [what the promises rest on](../../docs/guarantees.md#what-the-promises-rest-on), and found none.

| Source | Can it make a state wrong? |
|---|---|
| Kills, pauses, and old, empty or damaged disks | No. Every record has a checksum, and a member recovers before it serves |
| Settings, clocks or threads | No. Applying a command reads only the command, its term and the state. The quota is checked before a write is proposed |
| A member of 0.4.0 beside newer ones | No. They apply the same commands alike, and the one new command waits until all can read it. Only the notes beside damaged values differ, which has [its own entry](old_members_hide_damaged_pod.md) |
| A former only voter on an old disk | It forks, which is [a bug](former_sole_voter_serves_alone.md) of its own. Its log is never merged |
| A disk from before all members were put back on older ones | It could, since its entries have the same terms and indexes as new ones. The promises exclude such a rollback |
| Memory or a processor that computes wrongly, or a link that changes bytes past TCP's checksum where TLS is off | Yes. The member then writes the wrong bytes under a valid checksum |

The last two are what the digests are for. No member can notice them by itself, so only comparing every answer among a majority would keep it from serving meanwhile. Nor would that protect a cache or a client from its own memory.
The digests are a second line of defence with the limits that the manual gives: a round takes minutes, and beyond 64 MiB in one digest values count only by their length.

**Test.** `bugs/scripts/faults_leave_states_equal.py` sends every kind of write while it strikes one member after another, one of them on 0.4.0, and compares all records after each fault. Two runs of 400 s had 145 faults each, and no difference.
With `FORGE=1` it changes a value and mends the checksum, and then reports the difference.

**Since 0.8.0** the script takes 0.7.0 for the earlier release, because no older one [may run beside this one](../carry-less.md).
