# Listing at once

**Result.** A large kind is listed in up to 12 stretches at one revision, over four connections to each kube-apiserver of the same build. The decision stands, and supersedes the chain of pages in [shown versions](shown-versions.md).

**At full size it took 14.5 s in one storm, against 29 s before and a goal of 4** (e709cc4d, 60 s away, 385,000 pods; other machines than before, and not a valid run). [A valid storm](where-the-time-goes.md#with-the-replay-side-by-side) on b2cd8188 took 15.1 s.
The list had only a small part of those servers. One's profile of the first 13 s had 74 core-seconds: 27 for copies of pods for watches from the past, 30 for its collector, and 8.6 for all lists. The watches were those of [replays that were then abandoned](replaying-side-by-side.md).
By the costs below, the list needs about 21 core-seconds in all, on up to 12 cores, and 190 MB. Its parts were not timed by themselves.

On 8 shared cores, where all servers compete and there is no link, it gained nothing:
96,000 pods took 6.7 and 7.9 s with gzip and no LTO, against 4.9 and 10.8 s before.

## The problem

When a replay falls short, every cache waits for one list of the pods. [At full size](where-the-time-goes.md) that took 29 to 80 s in a storm, and 9.1 s with no fleet (e7c83dfe).
Its 40 pages all came from one server. Each could be asked for only once the one before had begun, and each first needed a handshake.

## What a pod costs kube-apiserver

A client in Go asked one kube-apiserver 1.37, which held 100,000 pods of 2.8 KB and took in 400 writes a second. The machine was at a load of 60 to 110, so only processor time and garbage count.
Each row is the range of four runs, less the server's idle rate. Runs in which its collector finished a cycle are left out.

| Way | µs for a pod | KB of garbage | Bytes sent, MB |
| --- | --- | --- | --- |
| One list, HTTP/1.1 | 20 to 26 | 2.8 | 278 |
| **Pages of 10,000, HTTP/1.1** | 25 to 27 | 2.6 | 279 |
| The same over HTTP/2 | 30 to 36 | 3.3 | 279 |
| **HTTP/1.1 and gzip** | 41 to 47 | 3.0 | **46** |
| HTTP/2 and gzip | 42 to 50 | 3.2 | 46 |
| Pages of 2,000 | 34 to 100 | 4.5 | 279 |
| One list for each namespace of 200 pods | 27 to 33 | 2.3 | 276 |
| A streamed list: one run, with a cycle of the collector | 149 | 10.7 | 282 |
| An exact list of one name, which etcd answers | 640 to 1,030 | 108 | |
| A get from the watch cache | 450 to 600 | 58 | |

- **Any list with a limit walks all keys after its start,** even `limit=1`: 35 ms and 11 MB for 100,000 pods. So pages are large. And the check that another server keeps a kind in our etcd, which each cache makes at each server, now lists one namespace.
- **A fetch costs as much as 20 compressed pods of a list.** A get from the watch cache would halve that, but only for versions that are still current, and where those are many the list wins. It was not built.
- **gzip trades the link for cores.** 400,000 pods are 1.1 GB, or 5.6 s of a link of 200 MB/s that the copy needs too. Compressing them takes 7 core-seconds more, on 24 cores. On loopback it only doubled the cost, so it is not asked for there.

## Where stretches begin

| Option | Verdict |
| --- | --- |
| One list for each namespace | Cheap, and needs no token. But flow control counts each as a full page, so only six run at once, and thousands of round trips to a busy server take longer than the list |
| The keys of the cache's own copy | Exact, but the list should begin seconds before there is a copy |
| Pages from tokens of our own making | The list would rest on a format that is not promised, and pages would overlap |
| **Probes from such tokens** | Chosen. A probe lists one object from a namespace on, and brings a real token and the count of what follows it |

The list is the chain of kube-apiserver's own tokens, from the first page to the last. A count only tells how long a page should be in order to end at the next probe's token. If counts or the token's format ever change, some objects are read twice, or one chain does all the work.
The probes begin at evenly spaced namespaces. **One namespace with most of the objects is still one chain,** though its pages go to all servers. Custom kinds come in one answer, as before.

An idle connection repeats a page that another server has had for 1.5 times as long as its own server's pages take. The first answer cancels the others. That one rule covers slow, frozen and dead servers.
A server sends pages only if it keeps the kind in our etcd, and has the followed one's feature gates and its whole `/version`. Services, and servers whose gates are hidden, stay with one process.

The first request of a location or a list is repeated after 1 s, and then more rarely. When a machine died with its member of etcd, one such request in three had waited 10 s for that member.
For the same cause, a `/readyz` that only etcd holds up is asked once more before its server counts as unready: at full size each cache had dropped a live server 27 to 45 times in a few minutes.
And while the store is silent, a kind asks kube-apiserver nothing. None of the three was measured.

## What else a storm asks of kube-apiserver

`compat/bench nodes` with 600 nodes, 30,000 pods, three caches and 20 s away, on 8 busy cores, once. These are the requests in kube-apiserver's own log for the 12 s around the caches' start and their clients' return.

| Requests | Count | Could they wait? |
| --- | --- | --- |
| Renewals of leases, and the gets before them | 932 | No: those nodes have been silent for the whole outage |
| Checks of health and of a connection's process | 280 | They cost almost nothing |
| Locating kinds, and looking for standbys | 159 | The looks already wait 4 s. Those of a namespaced kind no longer walk its keys |
| Watches, and lists of small kinds | 139 | Nodes wait for them |
| Reviews | 9 | |
| Others of the caches' own, such as discovery | 168 | Not examined |

So the caches' own requests are few, and we found none worth putting off. At full size too, their cost lies in [the replay's watches](replaying-side-by-side.md). At full size the renewals are up to 40,000 requests, which kube-apiserver would get without caches too.

**An administrator's slowest list** took 2.3 s in that run. Forwarded ones took up to 1 s at kube-apiserver, and a list is held for 0.5 s before that. But by reading, one was never forwarded once the cache had a kind's objects, however far behind it was.
Since peers hand those over early, that is a likely cause of the 3.1 s in the row `capped`. It is now forwarded whenever a large kind is late. One more such run, with other changes too, shows no clear gain: the slowest took 2.0 s, and the median 0.67 s against 0.13. The goal of 1 s cannot be met while a forwarded list takes as long.
The write p99 of that row was not traced.
