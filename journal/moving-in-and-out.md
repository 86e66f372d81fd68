# Moving in from etcd, and back

**Problem.** There was no way in. `restore` refuses etcd's snapshots, and `etcdctl make-mirror` drops leases and renumbers every key.

| Way in | For | Against |
|---|---|---|
| Read etcd's snapshot file | Needs no running etcd | A reader of bbolt and of etcd's private buckets, to be kept up with each release. It cannot see a write after the snapshot |
| **Read a running etcd through its API, at one revision** | One protocol that we already speak, from 3.4 on. Can check the source again at the end | Writers must be stopped for the whole copy |
| Copy, then follow with a watch until the switch | A shorter pause | The store would need a state in which it applies another's revisions. The pause at the switch remains |

Only the second was built; the others were ruled out by reasoning. A snapshot file can still be imported through a temporary etcd.

**A writer that was not stopped** is the likely mistake, and it loses data silently. Requiring an unchanged revision would be
simplest, but leases go on ending in an idle cluster (Kubernetes' events have them), so a large import would never pass. So the last
step compares every key with the source's present state, and excuses only a key whose lease has ended. etcd's `NOSPACE` alarm was
considered as a fence, but it lets deletes through.

**The way back** cannot keep each key's revisions, since etcd's API cannot set them. `make-mirror` followed by `--bump-revision` would
raise the counter but leave the keys with small revisions, which a client's old copy of another version could match. So the order is
reversed: the empty etcd is raised first, and `export` refuses one that was not. It compacts at the end, so that no watch from before
the move is shown the copy as changes.

## The rules in 0.6.0

Both commands log their progress, and compare every key of the copy with what the source holds by then. If a key was written meanwhile,
they fail and name it. So they do if a lease was granted, or if a key's lease was revoked, or
was renewed at the source and ran out in the copy. A key whose lease expired at the source is no failure, and nor is a revocation that cannot be told
from that. Such a lease is ended in the copy too. A store that is already read-only renews no lease, so any may run out in its copy. Caches may keep running.
