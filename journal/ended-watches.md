# Ended watches, and what the controller and the administrator wait for

**Result.** We tried replacing a replay's watch that has fallen silent, and checking all kube-apiservers before it begins (63d93d1c, with tests in f1b67286). In two alternating pairs that shortened it from 3.2 and 3.0 s to 2.6 and 2.1.
**We could not show that the fleet is fresh any sooner,** since our cores were shared and the storms varied more than that. The regressions of `outage` against 0.7.0 are traced in part, and not removed.
**We took the changes back.** At full size both storms with them lost the past, and took 72 and 84 s, where one of 4e689641 on the same machines took 24.7. That does not convict them, since those storms were
at the edge of what kube-apiserver keeps. But there was no gain to set against the doubt. [Replaying side by side](replaying-side-by-side.md) stands as it was.

## What was traced

`compat/bench nodes` had 500 nodes, 60,000 pods, 1,500 writes a second, three of each server and 30 s away, on 16 cores of a busy machine.
Twice a second we read each kube-apiserver's goroutines and its watch cache's revision. One storm of 4e689641 came close to the row `outage`: nodes 11.3 s, the controller 15.0, an administrator's slowest list 6.5.

| Seconds | What happened |
| --- | --- |
| 0.7 | One cache has located the pods. The others have at 3.4 and 4.3, and hold an administrator's lists until then |
| 1.0 to 4.0 | The replay reads most of its 48,000 events. The followed kube-apiserver has nine watches, and the others one or two, from 2.7 s on |
| 2.5 to 7.7 | That server's watch cache takes in 500 of the 1,500 writes a second, and ends up 4 s late. The other two stay within about a second |
| 4.0 to 7.5 | Four watches are open and unfinished. Once two of them close, their successors need 0.2 and 0.3 s for the rest |
| 7.5 to 9.8 | The hand-over: 0.7 s to link the past, 0.5 for the giver's matcher, 0.8 to transfer it, and 0.3 for the taker's matcher |
| 9.8 to 15.0 | The controller catches up |

- **An ended watch looks open.** kube-apiserver closes its response only after it has copied every event up to the present, and the oldest stretch has the furthest to go. We knew of the copying, but had assumed that the response ends first.
  A later storm logged it: 8 of 18 watches ended with 0.4 to 0.8 s of silence, and none had paused for over 0.15 s before.
- **The other servers were checked too late.** That takes several round trips to etcd, and began only with the replay, when the copy had made them slow.
- **The administrator waits for kube-apiserver's watch cache.** It holds a consistent list for up to 3 s before it asks etcd. With our 0.5 s before forwarding, that fits the 4 to 5 s that many slow lists took. 1.37 has no form of a fresh list that skips this.
- **The controller waits for the past, and then for itself.** In a storm, `curl` got the same backlog of 133 MB from a cache within a second. The informer took 4.7 to 10 s over it, of which its decoder ran for a quarter or so.
  We did not find where the rest goes, in client-go, in HAProxy or in waiting for a core. Only an earlier start is in the cache's hands.
- **The slowest writes came in the first three seconds** in most storms, beside the copy and the reading of replaced versions. We did not tell those two apart, so the worse write p99 is not explained.

## The changes

| Change | Alone |
| --- | --- |
| A watch that is silent for 0.3 s, and three times as long as ever before, gets a successor. It stays open, in case it has only paused. A quiet kind is exempt | In the test's model, 1.4 s against 4.1, with the same 18 watches |
| If the pods have a note, a starting cache checks the other kube-apiservers while it locates the pods | The busiest server had 7 of 18, 4 of 10 and 14 of 36 watches, against 8 of 14 and 6 of 9 |
| With that note, a person's list of a namespace is forwarded after 0.5 s even if the pods are not located yet | Not timed. Its test fails without it |

All three together (63d93d1c), in turn with the build before, on one control plane:

| Storm | New | Old | New | Old | New |
| --- | --- | --- | --- | --- | --- |
| The replay, s | 2.6 | 3.2 | 2.1 | 3.0 | 4.8, and 5.3 again |
| Nodes' p99; the controller, s | 10.3; 16.4 | 10.5; 16.2 | 8.1; 12.3 | 8.1; 11.7 | **23.3; 33.1** |
| An administrator's slowest list, s | 3.6 | 3.4 | 1.3 | 1.3 | 6.6 |
| Objects that kube-apiserver copied, thousands | 517 | 514 | 324 | 277 | 1,181 |
| Write p99 from the start on, ms | 208 | 297 | 454 | 149 | 508 |

Every informer had the right contents. In the first storm 1.1% listed again, of all kinds alike, though no cache logged a 410. We did not trace that.
With 33,000 events on quieter cores the replay took 0.9 s before, and 1.0 and 0.8 after. So the changes can matter only where kube-apiserver is saturated, and they do not make it copy less.
A pause of kube-apiserver itself can be taken for an end: one storm opened three successors that were not needed.

**The last storm shows an older weakness.** The reader lacked processor time beside a build, called itself sick 0.4 s before its replay ended, and [let its takers go](kinds-from-peers.md#a-slow-or-dead-reader). One of them replayed everything again.
A reader that is nearly done should keep them. That is not built.

## What was dropped

| Idea | Why |
| --- | --- |
| Knowing the standbys at once, and not after 4 to 8 s (50b81c98) | After the past has come, nodes wait up to 3 s for a followed server that is late. But our few storms with it were too disturbed to show a gain, and it adds watches to saturated servers |
| Sending a person's slow list to further kube-apiservers | It would help while only some are late, and triple that list's cost while all are. We had no quiet cores to weigh that |
| Taking a past in on all cores | The matcher's profile is flat, and takes 0.23 s for 50,000 events. The part that is simple to spread is a quarter of that |
| Handing the past on in stretches | It is the one way left to start a controller sooner, but needs a history that can have a hole |
