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
