# A restart in front of Kubernetes

**Result.** A fleet that resumes no longer costs kube-apiserver a fetch for each write, a review for each token or three lists of all pods.
In three pairs of runs its CPU time until the fleet was fresh fell to 0.38, 0.47 and 0.54 of c3b6403's. The machine was too busy to judge
the time to fresh, which was shorter in two of those pairs and longer in the third.

**Method.** `compat/bench nodes -routes tidemark -nodes 1000 -pods 30000 -kube-proxy token`, with Kubernetes 1.37 on etcd. The clients ran on the same 32 cores,
which other work kept at a load of 70 to 270. So trust the counts, then the CPU times, and the seconds last. The CPU times include 1.4 to 3.5 cores of steady load,
so a slower run costs more for that reason alone. c3b6403 had `--authorization-mode Node,RBAC`. [Local rules](local-rules.md) removed the review for each watch.

| Build | Seed | Lists of pods, nearly all of one name | Token reviews | CPU of kube-apiservers, and of caches, s | Fresh, p99, s | Write p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| c3b6403 | 322111 | 7,272 | 6,332 | 48.5, 19.6 | 14.2 | 1,852 |
| e748f63, a debug build, at a load of up to 215 | 71 | 13,914 | 22,042 | 273.5, 144.0 | 135.4 | 4,255 |
| Stand-ins (8df4993), a debug build | 71 | 39 | 5,777 | 26.6, 21.5 | 8.5 | 573 |
| And later lists and local tokens (83ca8a9), a debug build, at a load of 230 | 71 | | | | never | |
| The same, with 0229de7 | 72 | 39 | 228 | 13.3, 12.0 | 3.4 | 421 |
| The same | 73 | 416 | 209 | 24.4, 14.8 | 4.7 | 172 |
| c3b6403; 17bac49 | 74 | 5,137; 39 | 6,138; 432 | 34.2, 18.2; 18.6, 18.2 | 3.6; 4.5 | 173; 237 |
| c3b6403; 17bac49 | 75 | 6,434; 3,147 | 12,068; 254 | 109.2, 53.8; 41.6, 24.3 | 34.8; 16.8 | 950; 2,380 |
| c3b6403; 17bac49 | 76 | 6,884; 33 | 5,966; 312 | 41.9, 17.3; 19.6, 13.1 | 13.0; 2.7 | 1,347; 383 |
| Waiting for streams that move, at a load of 250 to 450 | 75 | 39 | 349 | 16.2, 9.6 | 7.7 | 689 |

A relist gained nothing: with seed 74, kube-apiserver took 40.7 s of CPU before and 41.9 s after. What the tokens saved went to 2,300 streamed
lists of one name, which are now [passed on after 0.5 s](asking-as-the-caller.md).

## Replaced versions

A watcher needs the version that a write replaced only to learn whether it selected that, and is sent it only if it did and no longer does.
So where the stored labels and selectable fields of both versions are equal, the new version stands in for the old, and no state is rewound past it.
[Shown versions](shown-versions.md) rejected judging by stored labels, because defaults can add some. Here no stored label is served or matched. The claim is only
that equal stored values are shown as equal values. That fails for a job, which takes labels from its template, so only six kinds have stand-ins. It would also fail for
a pod that was put straight into etcd with only the old field `serviceAccount` or `podIP` changing, and then only for a watcher that selects on its successor.

The workload flatters this: its writes change no label or field. A write that binds a pod or changes its phase still costs one fetch for each cache.
The other option was one exact list at the oldest resumed revision, which would make every resume wait for a list.

## Lists

The first list of a large kind waits until a reader needs it, or for 10 to 30 s. Its gain was not measured by itself. We first let any list end the wait. But 0.1 to 0.7% of
informers list again after any kill, because their client saw a broken pipe, and with seed 73 that probably started the lists. Now the first hundred narrow lists are passed on.

## Tokens

Once the fetches were gone, token reviews led. The cache verifies a service account's token under the rule for local rights: only where `/flagz` proves that it may,
only for a yes, and against a state that is proven fresh. Keeping a review's answer would have saved little, since each node has its own token.
The few hundred reviews that remain come before the flags have been read.

## What starved runs showed

- In the run that never finished, probes of etcd timed out. The cache could not find its kinds and took etcd for down, and passed 10,000 watches on at once and for good.
  Those are now bounded and taken back (0229de7).
- With seed 75 there were 3,147 fetches after all. Two rules fetch more the slower kube-apiserver is: an event is fetched once its watch is a second late, and a replay
  is given up after 4 s. Both now wait for a stream that still moves. We did not find out which of the two it had been.
- The comparison under random writes once saw a resume of pods get 410, with 17bac49. Fourteen further runs passed, and **the cause is not known.** Either a restarted cache
  did not reach back far enough, or the resume was passed on to a restarting kube-apiserver, which remembers no past. To narrow the second, a resume with no review now
  gets 429 if no kube-apiserver was ready when it came, or is when its review fails. Three ways to a 410 remain: a review that is late just after a server got ready,
  a kind that the cache cannot locate in time, and a past that kube-apiserver fails to show for 10 s.

**What is left.** A node may watch a secret only if one of its pods uses it, so a resume waits for the cache's whole copy of etcd: 1.7 s of the 3.4 s with seed 72. Other resumes [no longer wait](serving-before-the-copy.md).
The caches' profile is flat, with packing at 5% and nothing else above that.
