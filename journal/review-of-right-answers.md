# A second look at the wrong answers of 0.3.0

**Result.** After 0.4.0's fixes, a separate check tried new cases of each kind against real processes. They gave nine wrong answers, which
are mended, each with a test that failed first. Some narrower cases are [open](#open). Nothing leaked.

All ran on loopback with debug builds, on 32 cores at a load of 70 to 200, against etcd, kube-apiserver 1.34 and 1.37, and the released 0.3.0.

## Found

| Case | What happened | Now |
| --- | --- | --- |
| `--upstream` names one member twice, and it becomes a stray | It had two votes of three. A starting cache listed 1 pod of 100 | A member has one vote, by its id |
| `--prefix /registry//` | The cache followed keys that no collection had. It was ready, and listed nothing | Extra slashes at the end are dropped |
| The default prefix, with the objects under another root and 9,000 custom ones before them | The search for objects used up its pages, and the cache listed nothing | It then looks for each collection under the last key's parents |
| A pod is overwritten with valid JSON that is no pod: a `List`, a `Status`, a `spec` that is a string | It counted as a pod with no node, so its node's list was a 200 without it | It is damaged, and stays with the readers of the pod |
| A pod is stored with only `status.podIPs` or `spec.serviceAccount`, and that changes while a gateway restarts | kube-apiserver fills the selectable twin from them. The new version stood in for the old, and a watcher missed its DELETED | The old version is fetched |
| With `--upstream CACHE,MEMBER`, the member becomes a stray | It was one of one. Even a running cache followed it, and listed nothing | The other cache counts against it. A running cache keeps its history, and a starting one takes the other cache's or refuses |
| A pod is overwritten with another kind in protobuf | Its node's list was a 200 without it | It is damaged, and stays with the readers of the pod |
| Where a wrong prefix refuses only HTTP, a watch began on the empty store | Its bookmarks passed the first object | It gets none while the cache misses objects |
| A further cache has that same prefix | It relied on the first one's check, and listed nothing | It checks for itself unless the first says that its prefix is right. Always checking failed, because a starting cache cannot list keys |

Kubernetes' own storage tests showed that the check also refused too much. A cache with `--prefix=` or `--prefix /registry/pods/` holds keys that look like
misplaced objects, and refused them on its etcd port too. It now refuses only reads over HTTP there, and stays ready.

## Tried, and right

| Kind | Cases |
| --- | --- |
| Strays | An empty etcd, `--force-new-cluster`, our store and that of 0.3.0, each written to until it was ahead. Caches and edges with two to four addresses ran beside it, restarted, and restarted while the good members were frozen |
| Prefixes | Thirteen spellings on etcd and our store, on edges, behind a right and a wrong cache, and in front of kube-apiserver. A typo that starts on an empty store |
| Bad values, copies, replaced histories | 29 runs of random writes in both encodings, each with 400 to 600 lists, pages, exact lists and resumes judged by a model. They went to running, starting and chained caches and edges, after compaction, and after a restore, an import, an overrule, a restore of etcd or an upgrade. Thirteen more sorts of damage under open watches. A damaged pod behind kube-apiserver |
| Imitations | etcd's gRPC proxy and etcd 3.4.16 are refused by name |
| gzip | Seven user agents and four watches, on a cache, an edge, and an edge in front of 0.3.0 |
| New defaults | A gate or a definition changes while the cache is down, a second restart, and a watch that stays open. A plain restart of both resumes |
| The etcd port | Serializable reads after a put, a delete, a transaction and a revoke, also through two caches. Resumes of keys and ranges from five old revisions. A lease's time at every member after each restart |
| What a node learns | 132 requests over TLS gave the same status, headers and body whether another node's pods were absent, good, damaged or misnamed. A mutating webhook for everything saw no token |
| Safe defaults | Each read of a secret from memory was audited. A denying webhook that came with a restart was never skipped. Revokes through two caches on three stores. `backup` onto links, and `certs` with other roles or half an authority |
| Service accounts' tokens | Read against Kubernetes 1.37's `jwt.go` and `claims.go`. Ten tokens got kube-apiserver's status, also once their pod, node or secret was gone. So did those of a replaced account, of a withdrawn key, and on a starting cache |

## Changed tests

| Test | Verdict |
| --- | --- |
| `writers_in_other_processes` | Looser: 70% of 70 offered writes passed. It demands 70 committed ones a second again |
| `stalled_watchers_share_a_huge_revision` | Looser: either of two bookmarks passed. It demands the store's head again |
| `hashing_and_rewinding` | As strict. It shows where both steps run, where the old one allowed a share |
| `a_slow_reader_that_keeps_up_is_kept`, the two of `passed_watch`, `others_objects` | The same assertions |
| `…OnceItsDamagedValueIsGone`, `…IsInvisibleOnTheWire` | The same comparisons. They begin once the kind comes from memory |
| The three that hide `/flagz` | As strict. Without that, none of their caches would ask for a review |
| `every_selectable_field` | It leaves out only the new `status.podIPs`, which is compared with kube-apiserver instead |

## Open

- With `--upstream CACHE,MEMBER`, a stray is still one of one while that cache has no history yet. A cache also gives no list of members,
  so it does not count against an etcd that kept its cluster id. The first was seen when both caches restarted while the good members were frozen. The second is reasoned.
- Two caches that name each other and only one member cannot tell its restore from a stray. They refuse until both are stopped and started.
- Labels whose values are no strings, and JSON with no kind and no node, still pass for a pod.
- A pod that is overwritten with another object in JSON that has labels or a node of its own, or with another pod, is selected by what that says.
  Its node's watch gets an error, but the next list lacks the pod.
- A prefix that has keys and no objects, such as `/registry/roles/`, is served as a new tenant.
- A new edge in front of members of 0.3.0 fails more readers of a damaged value than it must. Once, it sent MODIFIED for ADDED when such a value healed.
- kine itself was not tried, because it needs a newer Go than the machine had.
