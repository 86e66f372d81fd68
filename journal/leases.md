# Leases: renewals in the log

**Problem.** Any member must take a renewal, and a replaced leader must not revoke a lease that was
renewed through its successor (etcd-io/etcd#15247).

**Options.** Neither was timed against the other; the choice was made on safety.

1. etcd's way: only the leader holds deadlines, and followers forward renewals and TTL queries to it
   outside the log. A renewal costs no sync. But it needs a second path between members, the leader
   must prove that it still leads before it answers, and a renewal can race with an expiry that is
   already in the log.
2. A renewal is a command. It costs a 12-byte command and a share of a group commit. 8,000 nodes
   renewing every 10 s add 800 commands a second.

**Choice: 2.** The log then orders renewals against expiries. Each grant or renewal gets a stamp from
one counter. An expiry names the stamp and the term in which it was decided, and is void if either
differs when it is applied. The stamp alone settles the stalled leader when a renewal got through.
The term settles it when none could.

The state machine has no clock. The leader looks at the published leases ten times a second and counts
how long it has seen each stamp, so a countdown starts after its renewal and can only end late. A tick
counts for at most half a second, so a frozen lone member does not wake up and revoke everything.

**Weakness.** As in etcd without checkpoints, each election restarts every countdown. A cluster that
elects more often than a lease's TTL never ends that lease.

## Many leases that end together

The leader revoked at most 2,000 leases in each tick of 200 ms, so that no command would hold up other writes. 100,000 leases that
ended in the same instant were up to 10.7 s late. The commands are still that small, but now follow each other at once, four in
flight, and the tick is 100 ms. The last lease was 0.56 s late (three members, one run each, on a loaded machine).

## Expiries are cut and paced by their keys

This supersedes the commands above. We took a lease for a unit of work, but [its cost is in its keys](bugs/leases_of_events_stop_the_store.md). The options were weighed by reasoning.

| Option | Verdict |
| --- | --- |
| Spread the deadlines after an election | It does nothing for leases that were granted together, and makes all of them late |
| Cut within a lease | Its keys must go in one revision |
| Cut by keys, with no pause | Writes get in between, but a cache must take the events as fast as the store can make them, or refuse reads |
| Rest for a multiple of each command's time | On a slow disk that time is no work, and expiries would crawl |
| **Cut by keys, with a burst and then a rate** | Chosen. 100,000 sessions still end without a pause. The rate rises with the number of leased keys, so that writers cannot outrun it |

Leases that have run out end in the order of their keys times their TTL. By keys alone, a session with three keys would wait behind a million leases of one key and an hour.

## An idle lease costs nothing

The leader used to walk all leases at each tick, and we believed that this ran off the write path. [It ran in Raft's task.](bugs/many_leases_slow_every_write.md) The options were weighed by reasoning.

| Option | Verdict |
| --- | --- |
| Move the walk to another thread | A million leases would still take a core, and 8 million would still end late |
| Keep the leases in a second tree, by stamp | Every member pays for each renewal twice, and the deadline of a revoked lease lingers |
| Send the applied renewals to the countdowns | The state machine gains a queue, which a lost message or a snapshot puts out of step |
| **Compare the tree with the last tick's copy** | Chosen. Shared subtrees are skipped, applying a command costs no more, and the state stays the only source |

The deadlines are on one clock, which runs only while the store could take a renewal. So giving back the time of an outage is one subtraction.

## Revoking without the right to secrets

The front end looked at a lease's keys and then revoked it, so a secret that was attached in between was deleted. We looked for a
way to close the gap with the commands that older members know. A transaction cannot end a lease, and attaching a key does not
change the stamp that an expiry checks. An extra field in the old command would be ignored by older members, whose state would then
differ. So it is a new command, proposed only once every member reports a version that reads it.
