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
