# A member that is only slow

**Result.** Members compare their delays. A majority that is far quicker than its leader elects another, and a sick follower sends its writers and its caches to the others.
With half its link, a leader used to commit 12 of 400 writes a second. The store now commits all of them. It stands. [The manual](../docs/storage.md#a-sick-member) has the thresholds, which grow with `--election-timeout`.
The refusal of writes [has since been removed](bugs/sick_member_never_grants_lock_without_lease.md), so the figures below hold only for writers that do not go straight to the sick member.

## The problem

A dead leader costs 0.2 s. A sick one kept its followers just short of an election, for as long as the fault lasted. etcd does the same.

Three members took 400 writes a second, each behind a link of its own. The figures are from 10 s into the fault. They are single runs of a debug build on 32 cores, at a load average of 20 to 80.

| The fault | Write p99 at efa310df, ms | With the election and the refusals |
| --- | --- | --- |
| None | 6 | 6 |
| The leader has four fifths, two thirds or half of its link | Over 5,000 | 1,168; 112; 169 |
| A follower has half of the leader's link | 2,057 | 165 |
| The leader runs for 5% of the time | 246, and events 211 | 59, and events 11 |
| The leader loses a fifth of its packets | 2,056, and events 2,232 | 9, and events 9 |
| All three run for 1% of the time | 1,572, and no election | 1,751, and no election |

The simulator pauses for 50 ms after a refusal, which is most of the 59. Two later changes were run on the thin links alone, at a load average of 75 to 140:

| Write p99, ms | The three leaders | The follower |
| --- | --- | --- |
| A sick member says so in its answers to probes, and caches move away. Events' p99 was then at most 31 ms, where it had reached 552 | 93; 137; 2,073 | 137 |
| For 3 s after a rest, one late tick is a relapse | 89; 125; 185 | 143 |

## What is measured

Reports already go between all members every 120 ms, on the streams that carry the log. Each now echoes the other side's clock, which gives every pair its round trip with all queues included.
The least round trip of the last hours is taken off, so a distant member is not sick. A member adds how late its ticks are, and how long entries wait for the applier and the disk.
The followers' delay to each other is the control: it shows that a majority would be quick without the suspect.

## The options

Only the chosen ones were built, apart from the failures below.

| Question | Option | Why not |
| --- | --- | --- |
| Who acts | The leader hands over | Its successor must first get everything that is queued on the sick link, and a starved leader may not notice |
| | One follower campaigns | One wrong judgement would cost an election |
| | **A majority agrees in its reports, and stops listening to the leader** | The rest is the code for a dead leader, and ignoring messages cannot break Raft |
| A load that is too much for any leader | Compare the members' loads | A follower's link does not show how it would do as leader |
| | **A deposed member deposes nobody** until its successor has been quick for 10 s | With three members that allows one try in ten minutes. In the simulation, equally thin links brought at most one change in a minute, and equal processors or disks none |
| A sick follower's writers | Pass their writes on | Those would cross the sick link twice |
| | Refuse them all | A kube-apiserver that knows only its own member would go from slow to down |
| | **Refuse each write once** | etcd's Go client repeats a write at its next endpoint after one particular message. A client with one endpoint comes back, and is served |

## What failed

- **Ending a sickness as soon as the member seemed needed.** Its own bad link made the others look silent for a moment, so it took its writers back every few seconds. Only the rest ends it now.
- **Judging only members that were heard within an election timeout.** A leader with a tenth of its link was silent to each follower in turn. It was neither judged nor voted out.
- **Blaming a follower at once for a late path from a quick leader.** A leader that lost packets was lucky on one path, and `status` named a healthy follower. One late path now needs 6 s.
- **A wrong guess:** leadership wandered in the first simulation of equally thin links. Those carried 95 KB/s, so one part of a message took longer than an election timeout, and the elections were the old ones for silence.
  Links under 2 Mbit/s still do that.

## What is left

Leaving the load hides the symptom, so a member has to try its clients again to know. It does after 10 s, 20 s and so on, and then every 160 s. Such a try made the 1,168 above, before one late tick could end it.
A refused write still crosses the sick link once, so the p99 of writers that go straight to the members stays near 150 ms.
A leader that loses packets took up to 9 s to replace, because both its paths must be late together.
At a load average of 150, one that ran for 5% of the time stayed for over 10 s, probably because the others were not four times quicker.
Trying to starve all three found [another bug](bugs/starved_store_confirms_nothing.md).
