# With only the Kubernetes API, a client resumes across a restore of etcd without the bump

Status: open.

**Found by** the model that built [that mode](../api-only.md), which documented it. A model tester wrote the script.

**How it shows.** etcd is restored without `--bump-revision`, and kube-apiserver and the cache start again. Once etcd has passed a client's revision, that client resumes, and keeps a lost config map. With the bump it gets 410.

**Why no fix is possible.** Such a cache runs in a pod, keeps nothing on disk, and may only read. So a new one knows only what kube-apiserver tells it. Take a second run in which etcd was never restored: it stopped where the backup was taken, and a lawful client listed at the same number after the later writes.
kube-apiserver's objects, its watch cache and the client's request are the same in both runs. A cache that refuses in the first therefore refuses in the second, where it would make a fleet relist after each restart. And that does not suffice, since it may itself have issued the same number by then.

| Idea | Why it fails, by reasoning |
| --- | --- |
| Keep a mark in an object | It lies in etcd, and goes back with it |
| Keep a witness, as in front of etcd | The cache that saw the lost writes has gone with its pod |
| Put a history's id into `resourceVersion` | Clients compare it as a number, and bring it to kube-apiserver too |

**Test.** `bugs/scripts/api_only_cache_resumes_across_restore.py`, which is expected to fail.
