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
