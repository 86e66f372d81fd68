# The path of lease renewals

Renewals share no queue, connection or verdict with other calls. In 0.6.0 they travelled as ordinary calls, and eight bugs ended a lease that was renewed on time.
The code is `crates/etcd/src/renewals/`. This supersedes the resends that [an earlier fix](bugs/renewals_stuck_behind_one.md) describes.

| Rule | Why |
| --- | --- |
| A server has 4,096 seats for renewals, and one client gets a quarter. A stream that waits for a seat is not read, and is never refused | One client's burst filled the queue and the memory |
| A cache has connections that carry only renewals, up to four to each trusted server. They are dialled when first needed | Puts and a comparison's pages held them up |
| A renewal with no answer takes the next path after 250 ms, and then every 500 ms, for 10 s. The next path is another server, or with one address another connection | Every resend used to take the connection that was lost |
| The path that answered goes first from then on, and those before it are dialled anew when their turn comes again | Otherwise each renewal pays the 250 ms, and a spare connection may be lost unnoticed |
| Every server on the way resends | Only the cache in the middle of a chain can leave its own lost connection |
| A member asks the other members in turn for its own clients. The call names its position, so no other history takes it | Its link to the leader may be the only one that is down |
| A member sends one stream's late renewals on in one call | [A call for each](bugs/starved_member_ends_leases.md) cost ten times as much as a renewal |
| At a cache, `hasleader` ends a stream only when the cache has no proof and its attempts have failed | A cache that compares or copies has no proof, and can renew |
| A renewal that the caller may not make gets a TTL of 0. The stream ends with `PermissionDenied` only once the client has closed its side | A client has one stream for all its leases |

## Options that lost

Both were judged by reasoning alone.

- **Merging the waiting renewals of one lease.** It helps only against a burst on one lease, and the seats bound that too.
- **Ending a stream whose renewal is two seconds late,** so that its client tries another server. While the store is merely slow, the client would never get an answer, and would give its leases up.

## What is left

A server that reaches no member holds a renewal for up to 10 s, although its client may know a better server. A member that has no leader refuses streams with `hasleader`, as etcd does.
Programs that share a certificate share their seats.
