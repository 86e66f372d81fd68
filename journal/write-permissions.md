# Who may write

**Result.** `owner-writes` lets a node write what it owns, `writers` narrows a collection's writers on every port, and `--denied` revokes one
name (`63df1492`). All are off until they are declared, so the upgrade gives no certificate a permission. This stands.

## The problem

In 0.5.0 an agent could send a heartbeat only with a certificate that could write everything. Revoking that meant replacing the CA, and
restarting the servers to end its watches.

## A node's writes

The cache checks the stored version before it applies anything, so that no 404, 409, 422 or failed JSON patch `test` tells of another
node's object. It then checks the result, and the store compares that stored version. The owner is found by the readers' own decoder, since
a second walk of paths, fallbacks and defaults could disagree with it.

Leases are owned by name in every namespace, so a node named `scheduler` would own the scheduler's lease.

| Option | Verdict |
| --- | --- |
| Only `kube-node-lease`, as in Kubernetes | A platform chooses its own namespace |
| The holder must be absent or the node | Chosen. An empty holder counts as another's, because that is how a leader releases its lease |
| `owner-namespaces` | Chosen too. Without it, such a node could create the lease before the controller does |

## A list of writers

Our first design had each cache check its caller and the store trust caches, as for secrets. It has two holes. A cache knows only its own
prefix's record, and forwards writes to any other key. A cache of 0.5.0 knows no record.

So the store judges, and each server names the first caller in `tidemark-writer`, by 128 bits of SHA-256. The header is believed only from a
cache, a member or an administrator. Without it the sender's own name counts, so a cache of 0.5.0 is shut out. A member of 0.5.0 would let
anybody in, so the others refuse a record with `writers` until all are upgraded. In front of etcd the cache judges.

The check costs a non-administrator's write one hash and two lookups, which we have not measured. Revoking a lease deletes its keys, and renewing
it keeps them, so those are checked first. A cache in front of etcd skips that for renewals until it has read its record. A key that a named writer attaches between that look and the revocation is lost. Closing that would take a new log command.

## Denied names

A revocation list would need serial numbers that nobody keeps, and would let a renewed certificate in. A file of names needs no store, and so
works while that is down. The price is that it must be copied to each server.

A changed file resets the name's connections, since a client may ignore a GOAWAY. A name is let in again only once two reads in a row lack
it, because a file is empty for a moment while it is rewritten.
