# Serving before the copy of etcd

**Result.** In front of kube-apiserver, a starting cache serves resumes as soon as it has read a few directories of etcd. Rights that rest on a pod still wait for the whole copy, so a whole node does too.
The decision stands. **It does not reach a write p99 of 100 ms during a restart,** and removes none of a node's cost. [Later runs](kubernetes-at-full-size.md) found that the survey of the keys held up the writes.

## The problem

No kind began until all of etcd was copied. Only then did the cache fetch the past, ask kube-apiserver to replay it, and answer. With 1,500 stock nodes, 60,000 pods and 1,000 writes a second, the copy took 2.3 s and the rest
another 2.2 s. After a long outage the wait also does harm: at 3,000 writes a second kube-apiserver [remembers 34 s](past-from-kube-apiserver.md), and each second of copying loses it 3,000 versions.

## Options

| Option | Verdict |
| --- | --- |
| Copy in two stages, with the pods last | The mirror would have a third kind of state, which every reader must tell from the others |
| Ask kube-apiserver for a review until the copy is there | Its load would grow with the fleet: fourteen reviews for each node |
| Read a namespace's pods when a node asks for one of its secrets | A fleet asks about all namespaces, so that is a second copy |
| **Read an excerpt at one revision of the window, and keep it by the window's events** | Chosen, and the only one built. It holds roles, bindings, service accounts, nodes, services, definitions, APIServices and the record of defaults |

Local rules are relied on only for a yes, so a missing pod could not allow anything. But a no would cost a review, and so those reads wait for the copy. A kind's list waits too, since it is checked against the copy and shares its memory.
If the excerpt cannot be read, everything waits for the copy as before. `TestGatewayServesResumesBeforeItHasCopiedEtcdAndByCurrentRights` holds the copy back, resumes, and revokes a right meanwhile.

## Where a restart's time goes

The run above, before this change and before spare dials were cut: `scripts/profile compat/bench nodes -routes tidemark -scenarios resume-prompt`, one run of an optimized build of 27fae426's change. Its 16 cores were all busy throughout, and so were the machine's other 16.

| Core-seconds until fresh | | Of which |
| --- | --- | --- |
| Clients | 26 | 38% TLS |
| Caches | 18.7 | 24% TLS, 10% page faults, 8% the kernel's network, 7% packing, 7% the allocator. No module of the gateway has over 1% |
| etcd | 11.4 | |
| kube-apiservers | 9.4 | Less than their steady load |

So what a node costs here beyond our own store seems to be the copy, which etcd sends plain and each cache has to check and pack, and not the gateway's rules. The write p99 was 408 ms, with no idle core for etcd.

## What it gained

**No gain has been shown.** There is no pair of runs with and without it. One run of bef98b74 on 32 quiet cores, with every sort of process pinned apart, had 2,000 nodes, 40,000 pods and 300 writes a second.
The copy took 1.1 s, and the pods' past was there after 1.9 s. Yet the p99 was 3.94 s for the nodes' pods and 3.97 s for whole nodes, so something else set it. The write p99 was 228 ms, and 0.9% of the informers listed again.
With 400,000 pods, the replay ended while the copy was still running.
