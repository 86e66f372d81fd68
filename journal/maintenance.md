# Maintenance and one crash

**Result.** `tidemark member suspend` removes a stopped member and adds it again, so the other two can restart without it. It needs no new message or record.
The decision stands. Nothing takes a vote away by itself.

## The problem

A member that has crashed [must hear from all other voters](recovery.md#rule-1-all-voters-answer), since its disk may be old. So with one of three stopped for maintenance, a second's crash stopped
the store until the first returned. etcd, which trusts the disk, writes again after 1.4 s. The waiting member's only advice was the overrule, which can lose writes.

## Options

All were judged by reasoning.

| Option | Verdict |
| --- | --- |
| A new change that makes a voter a learner | It keeps the id and the name. But recovery's argument covers only additions, promotions and removals, and 0.7.0 would have to be told apart |
| `member remove` before the work, and `member add` after it | Two commands that are hours apart. If the second is forgotten, the member exits as removed |
| Suspend it while it runs, which leaves no exposed moment | A supervisor restarts it, and it gets its vote back before the work begins. Preventing that needs a third command |
| Let its [shutdown notice](recovery.md#rule-3-a-shutdown-notice) vouch that it stays away | Nothing binds its next process to that while the witness is cut off |
| **Stop it, remove it, and add it again as a joining member** | Chosen |

A joining member has no vote, and recovery does not wait for it. A process that finds its name and URL under a new id [takes that id](recovery.md#changing-members), and its data counts as an old disk.
The leader promotes it once it has caught up. All of that existed, and the seeded tests of changing members cover it.

## Why nothing is lost

The member is stopped, so both others must sync its removal, and with it every earlier write. Each later write needs both too. A crashed one asks the other, which holds everything.
A disk from before the change lists three voters, so it waits for the same report, and learns the new list from it.

## What it costs

- While one of the two is down, the suspended member cannot stand in for it, since its promotion needs both. The way out is an empty member and `disk-lost`, which loses nothing.
- Between the stop and the command, a crash still needs the stopped member back.
- The member's id changes, and it is listed by its URL until it returns.

By hand, on loopback, the store wrote again 0.15 s after a crashed member was started. That member then lost its disk, the suspended one returned with an old copy, and `disk-lost` brought back every write.
The same worked with members of 0.7.0.

`others_restart_after_a_crash_while_a_member_is_suspended` kills either member, and both, under writes. The suspended one returns once with its data and once without.

## Who a peer is

The argument above missed that the member has one id on its disk and another in the cluster, and that five members are not three. Model testers found six bugs in 0.8.0 for those reasons. Three rules came of them:

1. A process is the member with its id, or else the one at its URL, unless that has another name (`Membership::identify`). [Its peers judge it as it judges itself](bugs/suspended_member_overrule_is_ignored.md).
2. A link [lasts while its peer calls](bugs/suspended_founder_splits_the_store.md), and a call for another id [does not restart it](bugs/suspended_member_with_slow_lookups_never_returns.md). Raft's messages and recovery's polls still go by id alone.
3. A fifth voter [waits for the first three](recovery.md#growing-past-what-old-disks-know).

Keeping the id through a suspension would remove the first two problems, but not for a member that is replaced at its own URL, nor for disks that 0.8.0 has left.

## Seeded tests

The seeded tests of changing members had no overrules, and a dial there nearly always took less than a tick. They also put back no pair of disks that listed four voters or fewer.
`random_operators/maintenance.rs` suspends members of three and five, and gives each machine's dials up to 0.4 s. One kind of run then cuts the power and puts back as many old disks as the promise allows. The other overrules a suspended member.

Each fix was switched off in turn, with the change that its patch in `crates/sim/sabotage/consensus` makes. This many of 24 seeds failed, with both kinds of run added up:

| Planted bug | Seeds |
| --- | --- |
| `call-back-lasts-one-tick` | 11, and some in each kind |
| `every-call-restarts-the-dial` | 12, and 6 in each kind |
| `peer-is-known-by-id-alone` | 5 |
| `leader-stays-unnamed` | 6 |
| `fifth-voter-waits-for-nobody` | 12, which is every run with five members and old disks |

These runs and the scripted tests in `suspensions.rs` take 26 s of one core. With no bug planted, seeds 0 to 119 of the first kind pass. Of the second, 25, 51 and 112 fail in their set-up: the member is stopped within
milliseconds of the founding, before its disk names the history, so it cannot be overruled. A pause after the founding should mend the test.

The scripted test of slow dials at first passed without its fix. The member returned so soon that the others still dialled its old id.
