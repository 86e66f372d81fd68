# Moving watchers between caches

The sections on evening out and on coming to rest are superseded by [the shedder](shedder.md), with which caches know each other. The pace of a drain is superseded by [pacing-moves](pacing-moves.md). The rest stands.

A cache knows neither the other caches nor the balancer. All it can do is end a watch and close the connection. A 429
would cost client-go a second or more, but after a bookmark and a clean end it asks again at once.

## A cache that compaction overtook

On [1,000 machines](many-machines.md) such a cache told 99.7% of the fleet "too old", although two others could have
resumed them.

| Option | Result, by reasoning |
| --- | --- |
| Send watchers away once | With three caches a third come straight back, and relist |
| Answer 429 for a while | Few tries, each after seconds of backoff |
| Count each client's returns | Without TLS a whole fleet can look like one client |
| **Send away whoever comes back, for 3 s** | Eight tries with doubling pauses, and no state for any client |

A lone cache's watchers hear "too old" up to 3 s later than before. A balancer that counts connections prefers the emptied
cache, so `/readyz` fails for those 3 s. Behind one that makes no health check, [half of its watchers still relist](balancer.md).

The simulation now fails a run in which a watch under way gets "too old" from a window that was never trimmed. Three of
300 seeds catch the old behaviour. We also found that a cache which had ever seen its history replaced never extended
its window again. Now it does, back to the first state that it held of the new history.

## Rolling restart

The p99 interruption was 89, 193 and 654 ms on one machine and 1.0 s on many. We had blamed starting caches for holding
clients. A trace of every resume in three runs found none that met a starting cache. It found:

- **A herd.** All watchers left within 20 ms, and queued for up to 100 ms at the next cache. Between machines the p99 was
  twice 1.03 s, which suggests lost SYNs. A drain now lets 4,000 go a second, and takes 2 s at most.
- **A race.** Some clients sent their resume into the connection that was about to close, and backed off. A watch's
  response now says `Connection: close` from the start.

8,000 agents, before (`7b407d5`) and after (`467ae12` and later); p99 of each run, in ms:

| Where | Before | After |
| --- | --- | --- |
| One busy 32-core machine, full `rolling`; not alternating | 80, 78, 85 | 6.8, 29, 5.0, 7.5, 3.1, 1.9, 69, 7.5 |
| 13 machines, six of them hosting agents; 40,000 pods; alternating | 206, 212, 218 | 6.6, 53, 48 |
| 7 machines, one hosting all agents and writers; the same | 1,028, 1,768, 1,030 | 22, 193, 906 |

In the last run that one machine's worker fell behind (its timers were 37 ms late, against 2 ms). We suspect that it was
short of ports, and did not check. The 654 ms run did not recur, so its cause is not proven. In the 29 ms run one
controller took 1.4 s, which we did not trace and did not see again.

## Routine reconnects that meet a starting cache

The reconnects [that even out the load](#evening-out) go to the emptiest cache, which is the one that is starting, and it
held them for its refill. A balancer with health checks avoids that, but one that only counts connections does not.

| Option | Commit | Rolling p99 on 47 machines, ms |
| --- | --- | --- |
| Pass on the first 500, unless their revision is above the last probe's | `467ae12`, until `d5882f9` | 7.9, 483 |
| Hold them all | `e86b459` | 388, 417, 566 |
| **Pass on those whose revision is newer than the fill** | `719dfaf` | 35, 40, 68 |

The last two rows alternated. **Our wrong guess** was that the first option helped too few clients to keep, because on one
machine the watches were too young to be moved. With watches 18 s old, one machine shows it too: 193 ms against 29, one run
each. And that option's guard probably excluded the very clients that mattered, as a client fresh from a working cache has
the newest revision of all.

That revision is the evidence that a count could not give. Only a working cache can have issued one that the store reached
after the fill began, so a restart of all caches passes nobody round, whatever the size of the fleet. It stops counting as
news after 100 to 200 ms, in case that cache has died since. A few clients are still held for a whole refill, probably those
that come before the first probe is answered, or are brought back until their revision is old.

## Evening out

Watchers moved only every 5 to 10 minutes, so a restarted cache stayed empty for that long. Caches could compare their
loads through the store, but not behind etcd, and not if they serve different balancers. Instead each watches its own
count. When resumes have raised it by a quarter, some cache has lost those clients. Every watcher then reconnects within
20 s, and from then on within half the time since the surge. That is about nine extra reconnects for each client.

In one `rolling` run at a quarter of the size, the three caches held 1002, 1000 and 0 watchers after the last restart, and
535, 897 and 574 twelve seconds later. They then wandered between 390 and 810, because the simulator never sends a client
straight back to the cache that it left. With twelve caches the loss of one is no surge, and evens out at the usual pace.

## One policy

Evacuation, being cut off and evening out are now decided in one place, `cache/src/handoff/policy.rs`, from plain facts and no clock. The passing on
of routine reconnects by a starting cache, described above, is gone: a starting cache now serves resumes at once.

After a restart of all caches, each saw a surge and began its rounds. On 50 machines 100,000 agents reconnected 239,000 times in the next 55 s. Now a cache whose first
watcher is a resume starts with a round of three minutes for any surge in its first 15 s. The price is that caches which started unevenly stay so for up to that long.
This was not measured again on many machines.

## Coming to rest

This supersedes the rule under [Evening out](#evening-out). A real kubelet got GOAWAY every 14 s for 13 minutes after one restart. Its own
watches, coming back together, counted as a surge. In a model of a fleet, up to 400 nodes never came to rest either, because one cache's rounds looked
like a surge to the others.

Since `4e19346` a surge is a sudden gain of a quarter, on at least 50 connections, after a steady time. Its rounds stop when the cache is back at
its earlier number, or after 10 minutes, and nothing prolongs them. A fleet that returns to new caches moves once, within three minutes.

The model is in `handoff/surge/tests.rs`. These are single runs of 1,500 nodes on three caches, with a random balancer and with one that counts connections.

| Fault | Moves for each node | The fullest cache, against a fair share |
| --- | --- | --- |
| One cache is down for a minute | 3.7; 3.1 | 1.06; 1.05, a minute after it returned |
| All restart, one 7 s late | 1.0; 1.0 | 1.05; 1.00, after three minutes |
| Rolling, 30 s apart | 2.8; 3.3 | 1.06; 1.04, after two minutes |
| Rolling, 15 s apart | 1.8; 0.3 | **1.87; 1.49**, until the routine reconnects after 5 to 10 minutes |
| Any of the first three, with 40 nodes or fewer | 0 | Left to the routine reconnects |

The fast rolling restart is the price: a cache that is still filling has no usual number to return to. With 600 nodes, chance left one cache at 1.25.
With 1,500 nodes and a random balancer, one seed of the first fault stays at 1.27 until the routine reconnects. Probably a cache that has ended its rounds still gets a share of another's. [That was it, and it is fixed](bugs/loosened_checks.md).

What failed: asking for ten steady seconds left even the slower rolling restart at 1.5, so steadiness is now measured against the gain. Giving the slow round to every new
cache emptied one that the others had just refilled, and took the fullest to 1.4.

## Stopping slowly, and stopping an edge

`--shutdown-watch-termination-grace-period` dismisses connections one after another, and not watches, so that a node moves once and whole.
What that gains is unmeasured.

An edge cannot end a passed-on watch itself, since it relays compressed bytes. A second request to the full cache might travel on another connection than the watch.
So the watch's own request stays open, and the edge writes to it when it stops.
