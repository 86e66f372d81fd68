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

The state machine has no clock. Each member scans the published leases five times a second and counts
how long it has seen each stamp, so a countdown starts after its renewal and can only end late. A
scan is linear in the number of leases, but runs off the write path and needs no queue of deadlines.
A tick counts for at most one second, so a frozen lone member does not wake up and revoke everything.

**Weakness.** As in etcd without checkpoints, each election restarts every countdown. A cluster that
elects more often than a lease's TTL never ends that lease.

## Many leases that end together

The leader revoked at most 2,000 leases in each tick of 200 ms, so that no command would hold up other writes. 100,000 leases that
ended in the same instant were up to 10.7 s late. The commands are still that small, but now follow each other at once, four in
flight, and the tick is 100 ms. The last lease was 0.56 s late (three members, one run each, on a loaded machine).

## Revoking without the right to secrets

The front end looked at a lease's keys and then revoked it, so a secret that was attached in between was deleted. We looked for a
way to close the gap with the commands that older members know. A transaction cannot end a lease, and attaching a key does not
change the stamp that an expiry checks. An extra field in the old command would be ignored by older members, whose state would then
differ. So it is a new command, proposed only once every member reports a version that reads it.
