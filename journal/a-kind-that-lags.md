# A kind that lags

**Result.** In front of kube-apiserver, a cache that leaves one server resumes its watch at the next, and a large kind is watched over HTTP/1.1. A kind that stalls anyway makes its cache sick. The decision stands.

## The problem

[Twice](kubernetes-at-full-size.md), a restarted cache with a quarter of its speed [served no pods](bugs/slow_gateway_never_catches_up.md) for over a minute.

**Our first diagnosis was at best half of it.** We blamed a search through the whole backlog, bounded that, and saw the stall again. We then suspected that handshakes starved the follower. But it has its own threads, and
the stalled cache used only 0.7 of its 2 cores.

The logs of kube-apiserver named the cause. In the second run, the server that was collecting garbage logged a closed watch 0.2 s after the slow cache had logged that it could not use that server. Another server logged one at the
moment of the start-over. So the cache had moved. It opened its new watch at the present, and each version in between cost a request: about 15,000, by the rate of writes. Nothing after them could be served, and no state could be made.
The first run's cache had lost a server for 5 s too, but there no log shows the move.

The servers of a small set-up never collect for long, which is why one machine had not shown it. A relay that is silent for 8 s does.

## What each change gains

12,000 pods of 3 KB, 3,000 writes a second, Kubernetes 1.37, and a cache that runs for 10 ms in every 40. Two or three set-ups shared 16 otherwise quiet cores. "Before" is d8582f5c, or 4926b721 with that change switched off.

| Change | Measured | Before | After |
| --- | --- | --- | --- |
| The watch resumes at the next server | From the move until the kind has a state; versions fetched | 12.4 s; 13,592 | 1.3 s, with HTTP/1.1; 44 |
| A large kind's watch has an HTTP/1.1 connection, which is kept when it is reopened | Working off 8 s of lag at one server; events that the server copied for that | 6.8 and 5.1 s; 152,000 and 126,000 | 2.5 s; 39,000 |
| A gap of over 16,384 versions starts the kind over | Fetches after 30,000 writes that no server remembers | 30,008 | It lists instead, and its watchers get 410 |
| The search begins again only if the backlog's front lacks a fetch. A long backlog's bytes are counted less often | Not measured. Each search unpacked both versions of up to 8,192 events | | |

Together, in three pairs of runs of the bug's script, pods were fresh 16.2, 16.9 and 18.8 s after the silence began. They now were when it ended, after 8 s.

HTTP/1.1 matters because lag feeds itself. kube-apiserver [ends a lagging watch](one-replay.md) after 1,000 live events, and each new one makes it copy the whole distance. So each watch has a third of a second, and has to bring
over 1,000 events in it. The fetches and the health checks also no longer queue behind those events.

A fetch cost kube-apiserver about a millisecond, and the slow cache made 1,500 a second from an idle one. So more fetches at once were not tried. A live watch with a replay of the gap beside it would use two cores
of the server, and was not needed.

## Health

A kind is *stalled* once its oldest unserved change is 10 s old, or a reader has waited 25 s for its state. Those are the times after which its reads are refused. The time since then is added to the feed's lag, and
[the shedder](shedder.md) does the rest: if most peers are well the clients move, and if all lag nobody does.

- A shorter lag does not count. Each collection delays the caches that follow that server, and they would take turns at being sick.
- A kind that kube-apiserver refuses, or that a webhook converts, does not count. Otherwise one tenant could empty one cache after another.
- A watcher that no peer has room for stays, and gets bookmarks that do not advance.

## At full size

In [one run of 20,000 nodes](kubernetes-at-full-size.md) with 4926b721, the slow cache had its pods 2 s after its copy of etcd, and no kind stalled after the restart. **But no cache changed its server for pods,** so the resumed watch did not run. In the next run the slow cache did change, resumed its watch 9,000 revisions back, and did not stall.

- Healthy caches were up to 16,000 events behind, which is over 5 s. Those that followed one server lagged alike, so the server sets that, and a much lower threshold would have moved clients for nothing.
- At the first start, three of the six caches listed the pods at one server, which took 46 s against 18 to 20. They called themselves sick, 7 s after the others had their lists and 20 s before their own came. That is the rule at work.
  It has a cost: a fourth cache then gave up its weight too, for a lag of 0.5 s in its feed from etcd. Caches do not agree on who follows which server.

## Can a watch skip a write at a start-over?

We found no way. A history's head never passes an event that has not been shown, and bookmarks come from that head. A broken history ends its watchers with 410, and has an era that no reader accepts.

Two narrow races could have left a watch *silent* on a history that had ended, until its timeout: a failure just after the history began, and a change of defaults during the check of the prefix. Neither was reproduced.
Every start-over now withdraws the kind's watches as well.
