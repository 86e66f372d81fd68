# A member confirms and shows only what it has synced

**Result.** The state machine gets a committed entry only once the member's own log holds it durably. A member whose disk stalls for an election timeout, while the others go on, stops serving until it has caught up.

## The problem

A member applied whatever was committed, since a majority had it. But an overrule keeps one member's log, and promises to lose only "writes that only the lost members held".
A reserve put off its writes for up to 60 ms, and a member with a stalled disk served up to 256 MiB that it had not written. So an overruled member lacked writes that it had itself confirmed.

## The rule

1. All work for the state machine passes through one queue, in order. An entry leaves it only when it is synced here, and whatever is behind it waits: replies, read barriers, snapshots and digests.
2. A reserve syncs at once, since its readers now wait for that.
3. If entries wait and no sync ends for an election timeout, nor for four times as long as the syncs of a majority of the others take, the member stops serving until it has caught up. It keeps its trust and its vote, and hands over its leadership. It refuses reads, refuses writes in the words that make etcd's client try its next endpoint, and ends its watches. It passes only renewals on. Writes that were under way end as unknown after a second election timeout.

## The argument

Clients see only the published state, and replies leave only after publication. By rule 1, that state is made of a synced snapshot and synced entries. Committed entries are never cut from a log, and an overrule keeps the whole log. So it keeps all that this member confirmed or showed, also after a power cut.

Raft is untouched. Votes, acknowledgements, the commit index and changes of members happen when they did before, and to them the queue looks like a slow state machine. So the proof of [recovery](recovery.md) stands.
A read barrier goes through the queue behind the entries that it must see, so reads are late and never stale.

A fetched snapshot is durable before it is queued. A renewal's answer comes from its own place in the log, and an expiry names the renewal that it saw, so a late state ends no lease.

Rule 3 counts only entries that a majority has synced without this member, and compares with their disks. So a lone store, or a cluster whose disks are all slow, never stops serving for it.

## The price

A member with a stalled disk no longer serves on the others' syncs. A write or read at a member that the majority did not need waits for that member's sync, and a reserve syncs as often as the others.
