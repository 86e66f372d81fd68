# Defaults that lose and leak nothing

Six defaults could lose data, leak it or hide events, and five of them were documented. Each is now safe with no flag. These decisions stand.
None was chosen by measurement, and the rejected options were not built.

| What went wrong | Now | Rejected, and why |
| --- | --- | --- |
| Python's client asked for gzip and silently got no event from a watch | A plain watch is compressed only for Go clients, known by their user agent or by asking for protobuf | Never compressing a watch, as kube-apiserver does: a crowd's events are most of a cache's traffic. A list of clients that fail: the next unknown one would lose events too |
| With `--kubeconfig`, the etcd port went round RBAC | The two flags are refused together | Applying RBAC to key ranges: a range may span kinds, and writes would skip admission. A flag to allow it: a second cache does the same, and is plainly apart |
| Reads of secrets were in no audit log | They go to standard output | Logging every read there: two lines for each of a fleet's watches at every restart. Passing secrets on: kubelets' watches of them are much of what a cache spares kube-apiserver |
| A revoke could delete a secret that was attached just after its check | It is refused where the store cannot check in the same step | Deleting the lease's keys in a transaction: etcd has no way to end the lease in it |
| `backup` replaced a file | It needs `--overwrite` | Replacing an older backup of the same history: after a mistaken delete, that is the one that is needed |
| `certs` replaced a key | Only a renewal does, with the same name and roles and at least the same hosts | Always needing a flag: jobs that renew would stop, and certificates expire |

The refused revoke has a cost. A writer without the right to secrets cannot end a lease early in front of etcd, so a lock that it holds by a session
lasts until it unlocks or the lease expires. On our store that happens only while the version of a member is unknown: it was added and has not started, or
it has been down since before all the others restarted.

Two more switches are off so that no server is exposed by accident. Without `--insecure`, a server refuses plain text beyond loopback, since every such caller is an administrator.
Without `--etcd-listen`, a cache opens no etcd port, which Kubernetes' clients do not need.
