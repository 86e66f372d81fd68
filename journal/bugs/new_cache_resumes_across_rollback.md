# After a rollback whose witnesses are all gone, a new cache resumes a watch from the lost history

Status: open.

No fix is possible. It is a fault of etcd, which has lost confirmed writes and shows no sign of it.

**Found by** a model tester of 0.8.0.

**How it showed.** A client listed at a cache, whose machine was then lost. etcd started from an older disk, a cache started on another machine, and etcd passed the client's revision. The client resumed, and kept ten lost pods.
It is the same if one backup is restored twice with one bump.

**Proof.** Take two runs, which share everything up to the copy of the disk.

1. etcd and the cache's machine lose power at that moment. etcd starts again from that disk, and a new cache starts. Writers bring etcd to revision R. A client lists there, and resumes from R.
2. etcd goes on to R with other writes, and a client lists. The machine is lost, and the copy is put back. Then the same happens as in the first run, but the resume comes from the earlier client.

All that the old cache wrote after the copy lay on one of the two lost disks. So etcd, the note and the new cache hold the same bytes in both runs, and the request is the same number. The cache must answer both alike.
The disk does not say how far a lost history came, so this holds for every R. To refuse the second is therefore to refuse all watches after every power cut that a witness does not outlast, until an operator acts.
For `twice`, the first run is one in which the restore is the backup's first, and the old cache never saw it.

**Ways that were worked through again,** beside [the earlier ones](prompt_cache_resumes_across_rollback.md). None was built.

| Way | Why it fails |
| --- | --- |
| Refuse until an acceptance if etcd has restarted and no witness of its last [epoch](../acceptances.md) has returned | It would pass the script. But each restart of all of etcd would stop stateless caches, and caches on new machines, until an operator acts |
| Give the witness to the other caches | Each of them already has its own. In the script there is none |
| Keep the witness in etcd | It goes back with the disk |
| Tell each client its history | Clients send back only the revision, which kube-apiserver has to understand too |

**What helps.** Keep `--state-dir` on a disk that outlasts the machine, or run a second cache. Restore etcd [as documented](../../docs/operations-store.md#restoring-etcd), which takes the bump from the date.

**Test.** `bugs/scripts/new_cache_resumes_across_rollback.py`, which is expected to fail.
