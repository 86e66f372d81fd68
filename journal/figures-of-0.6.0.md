# Figures of 0.6.0

**Result.** Sick machines and floods cost far less than in 0.5.0, the members take half the processor time, and real nodes come back sooner. **Most goals for the time of a restart were missed.**
A fleet that dials frugally resumes no sooner than before. [The manual](../docs/performance.md) defines the figures.

## Method

`scripts/release-figures` ran each build in turn, three times on new seeds, on 32 virtual cores (AMD EPYC) that ran nothing else. Both builds had the newer benchmarks and their own HAProxy files.
We gave the older `scripts/haproxy-config` the line that sets its threads, so that both had equally many. 0.5.0 is 3f3ded34. Machines differed between sittings, so compare only within a row.

A figure with a range is the median of three runs. Times are p99, or the last controller's. A goal is met if the median meets it. A figure marked † is from the linked entry, by that entry's method.
Each link leads to the profile, the designs tried and what is known of the floor. Every run that reached its check broke no promise.

## In front of Kubernetes

| 5,000 stock nodes behind our HAProxy file | Build | 0.5.0 | 0.6.0 | Goal | |
| --- | --- | --- | --- | --- | --- |
| Resume, s | 127cee9d | 9.75 (9.11–11.53) | 7.07 (7.05–7.78) | 0.33× | [Missed](spare-dials.md#stock-nodes): 0.73× |
| Handshakes a node | 127cee9d | 13.4 (10.7–14.0) | 8.5 (8.2–8.9) | 3.5 | [Missed](spare-dials.md#stock-nodes) |
| Requests that got no answer | 127cee9d | 4,225 (3,805–5,479) | 549 (102–2,068) | None | Missed. We did not tell those that the kill cut off from the rest |
| Write p99, ms | 127cee9d | 318 (208–375) | 59 (58–62) | 100 | Met |
| The caches' core-seconds | 127cee9d | 71 (68–87) | 61 (60–64) | | |

These runs led to [two fixes](spare-dials.md#stock-nodes), with which 2,500 nodes made 3.8 and 4.1 handshakes each.

| The kube-apiservers restart too | Directly | Through 127cee9d |
| --- | --- | --- |
| Resume, s | 94.1, 91.8, 109.3 | 11.9, 13.4, 11.8 |
| The first kube-apiserver was ready, s | 7.1, 7.9, 11.4 | 9.8, 10.2, 10.0 |
| The last one | 29.3, 31.5, 36.7 | 17.8, 14.8, 11.8 |
| Their core-seconds until the fleet was fresh | 1,303, 1,190, 1,290 | 137, 129, 119 |
| Answers of 429 or 5xx | 97,235, 65,117, 85,452 | 83, 2,849, 170 |

The goal was ten times sooner, from when kube-apiserver is ready. From the first one it is 2.1 s against 87, **but that is not the goal's own set-up.** The writes went on during the outage, and the direct side had
kubeadm's settings, untuned. It also took twice as long as [an earlier run](figures-of-0.5.0.md#5000-stock-nodes-in-front-of-a-control-plane) of an older benchmark on a faster machine, which we did not trace.
Our limit of 230 s ended the third direct run before its check.

| [Between machines](kubernetes-at-full-size.md) † | Build | Measured | Goal | |
| --- | --- | --- | --- | --- |
| 8,000 nodes after 30 s away: relisted; resume | 4926b721 | 0.00%; 14.3 s | 1%; 5 s | Met; missed |
| 20,000 nodes: relisted; controllers | dd824016 | 0.40 and 0.09%; 21 and 28 s | 1%; 30 s | Met |
| Their resume; an administrator's read | dd824016 | 27 s twice; 12.5 and 5.0 s | 10 s; 1 s | Missed |

## Real nodes

| | Build | 0.5.0 | 0.6.0 | Goal | |
| --- | --- | --- | --- | --- | --- |
| 4,000: resume, s † | 4054d037 | 11.0 (10.6–11.2) | 2.67 (2.46–2.95) | 0.25× | [0.24×](spare-dials.md#the-last-measurements), but an earlier build had 0.28× with equal threads in HAProxy |
| The caches' core-seconds † | 4054d037 | 123 (117–126) | 39 (39–41) | 0.25× | [Missed](spare-dials.md#the-last-measurements): 0.32× |
| Handshakes a node † | 4054d037 | 14.9 (14.6–17.3) | 3.60 (3.52–3.73) | 3.5 | [Missed](spare-dials.md#what-is-left) |
| Relist, s † | 4054d037 | 14.9 (14.6–15.3) | 8.3 (8.1–8.8) | 0.5× | [Missed](spare-dials.md#what-is-left): 0.56× |
| 8,000: resume, s † | 4054d037 | | 6.07 (6.07–6.20) | 2.2 times 4,000; nothing lost | [Missed](gathering-crowds.md): 2.27 times, and one run lost 4 watches |
| 1,600 on three cores, s † | Before 4054d037 | | 22 (18–32); frugal 5.5 and 7.0 | 1.5 times frugal | [Missed](gathering-crowds.md#what-is-left) |
| `nodes`, pinned: the caches' core-seconds until fresh | 4926b721 ‡ | 19.3 (18.9–20.5) | 18.7 (17.6–18.9) | About 11 | [Missed](shared-past.md#what-is-left) |
| Their cores with no fault | 4926b721 ‡ | 5.84 (5.73–6.08) | 6.00 (5.98–6.54) | 0.6× | [Missed](shared-past.md#what-is-left): 1.03× |

‡ Built with [huge pages](gathering-crowds.md#huge-pages) from the start, as the release is.

## Sick machines and floods

| | Build | 0.5.0 | 0.6.0 | Goal | |
| --- | --- | --- | --- | --- | --- |
| A slow cache; a dead one: resume, s | 295fd7bc | 1.88 (slow, one run) | 2.36 (2.28–2.88); 2.12 (1.40–2.39) | 1.15 times | [Met](shedder.md): 1.11, but 2.06 in one pair |
| The same: relist, s | 295fd7bc | 13.8 | 7.68 (6.81–8.30); 6.86 (6.84–7.02) | 1.15 times | Met: 1.12 |
| The same: controllers' relist, s | 295fd7bc | 20.6 | 9.45 (8.20–9.86); 8.22 (8.20–8.36) | 1.15 times | Just met: 1.15 |
| Controllers' relist behind four edges, s | 295fd7bc | 11.1 (11.0–11.5) | 6.74 (6.15–7.91) | 0.55× | [Missed](relay-window.md): 0.61× |
| Events and reads beside a sick cache † | Before b5eb22cd | 6 to 35 s | 10 to 15 ms | 250 ms | [Met](shedder.md#one-sick-cache), in two runs |
| All equally sick † | | | Nobody moves, and no election | No worse | Met [in the model](shedder.md#with-little-room) and [one run](sick-members.md) |
| A controller beside slow listers † | fd6d57a8 on | 11 to 35 s | 81 ms (41–112) | 1 s | [Met](fair-queue.md) |
| Events beside scans † | The same | 1 to 5 s | 11 to 34 ms | 100 ms | Met |
| Writes refused beside a runaway writer † | The same | 42 to 85% | None | None | Met |
| `nodes-flooded`: times; an administrator's list † | d8582f5c | | 1.05 to 1.38 times; 390 ms | 1.5 times; 1 s | [Met](fair-queue.md#at-full-size), in one run |
| The queue's share of processor time † | f05b326f | | 1.4% | 3% | [Met](fair-queue.md#its-cost), by a profile |

## Relists and the store

| | Build | 0.5.0 | 0.6.0 | Goal | |
| --- | --- | --- | --- | --- | --- |
| 10 GB, one unpinned pair: the members' core-seconds | 295fd7bc | 183 | 113 | 0.3× | [Missed](relist-once.md#the-other-rows): 0.62× |
| Its agents; controllers, s | 295fd7bc | 4.08; 18.5 | 3.14; 16.1 | 0.4×; 0.5× | [Missed](relist-once.md#the-other-rows): 0.77×; 0.87× |
| `restarts`, unpinned: controllers, s | 295fd7bc | 3.72 (3.39–3.77) | 3.44 (3.39–4.68) | 0.6× | [Missed](relist-once.md#at-full-size): 0.92× |
| `nodes`: a node's pods, s | 4926b721 ‡ | 3.58 (3.44–3.79) | 2.76 (2.52–2.79) | 0.5× | [Missed](relist-once.md#the-other-rows): 0.77× |
| Whole nodes, s | 4926b721 ‡ | 7.34 (6.96–7.45) | 6.44 (6.40–6.68) | 0.65× | [Missed](relist-once.md#the-other-rows): 0.88× |
| Beside add-ons: the last reader by pages, s | 4926b721 | 10.0 (9.7–10.2) | 6.05 (5.85–6.47) | 0.5× | [Missed](relist-once.md#the-other-rows): 0.6× |
| The members' cores at 3,000 writes a second, over 6 s of `restarts` | 295fd7bc | 3.99 (3.99–4.02) | 1.94 (1.83–2.17) | 0.5× | 0.49×, but too short to count snapshots. [Missed](rounds.md#what-stops-it) when pinned: 0.57× †, and 0.75× in `nodes` |
| Thousands of writes a second † | cd3be8aa | 40.6 (39.3–43.3) | 59.0 (58.4–61.0) | 2× | [Missed](rounds.md#what-stops-it): 1.45×. That entry has etcd's |
| A member's start, core-seconds † | 7fc16246 | 13.4 (12.3–13.6), just before it | 3.1 (3.1–3.2) | 0.35× | [Met](one-record.md) |
| Agents that relist after 300 s † | See the entry | All | None | None | [Met](relist-once.md#the-other-rows), in one run |
| The members' cost when 12 caches start, over 3 † | 3df4bc53 | | 1.05 | 1.5 | [Met](relist-once.md#the-other-rows), in one run, until agents are fresh |
| 10,000 heartbeats a second: ms; share of the peer's processor time † | 89921fd2 | | 12.0 (11.6–12.9); 0.25 | 25; 0.33 | [Met](writes-over-http.md) |

[ultra](ultra.md) has the goals for 100,000 nodes, most of which were missed. [api-only](api-only.md#figures) has those for managed clusters.

## Worse than 0.5.0

No row was to get worse, and these did. None was traced. Both builds still did without huge pages for a minute, which cost `nodes` a tenth and is undone in the release.
The host also held the machine back for 13, 80 and 188 core-seconds in the three rounds of 295fd7bc, against 17, 5 and 46 in those of 0.5.0.

| | Build | 0.5.0 | 0.6.0 |
| --- | --- | --- | --- |
| `restarts`: agents resume, s | 295fd7bc | 0.25 (0.25–0.25) | 0.27 (0.25–0.30) |
| Controllers resume, s | 295fd7bc | 0.33 (0.33–0.33) | 0.41 (0.36–0.57) |
| The caches' core-seconds for that | 295fd7bc | 10.6 (10.6–11.8) | 13.1 (12.5–16.3) |
| Write p99 in a relist behind edges, ms | 295fd7bc | 19.7 (18.8–20.3) | 50.7 (37.0–57.5) |
| `nodes-slow`: resume, s; lost watches | 295fd7bc | 1.88; 0 (one run) | 2.36 (2.28–2.88); 0, 0 and 18 |
| Large objects: watchers by label resume, s | 295fd7bc | 1.37 (1.18–2.19) | 2.05 (1.41–2.16) |
| 10 GB: the caches' core-seconds in a resume (one pair) | 295fd7bc | 10.8 | 70.5 |
| Beside add-ons: controllers resume, s | 4926b721 | 1.95 (1.70–2.39) | 2.36 (2.13–2.79) |
| Readers by label relist, s | 4926b721 | 2.81 (2.75–2.85) | 2.98 (2.96–3.37) |

Agents' resumes were level among large objects (0.49 s against 0.47) and beside add-ons (0.30 against 0.32), and sooner behind edges (0.29 against 0.35).

## Further tables

The simulated fleet of [agents](../docs/performance.md#agents):

| Seconds | `295fd7bc` | 0.5.0 | Floor |
| --- | --- | --- | --- |
| Controllers relist behind four edges | 6.7 (6.2–7.9) | 11.1 (11.0–11.5) | |
| 16,000 agents on 10 GB, one run: resume; controllers | 0.43; 1.1 | 0.54; 1.1 | 0.25 |
| Their relist; controllers | 3.1; 16.1 | 4.1; 18.5 | |

On a busier host, an earlier build relisted 10 GB in 5.8 s, and its controllers in 23.

8,000 simulated nodes have 18 watches each on the same pods, with TLS and gzip. Unlike real ones, they dial only once for each connection,
and use no balancer. The caches have 12 cores. The build is `4926b721`, with huge pages as released.

| | Tidemark | 0.5.0 | Floor |
| --- | --- | --- | --- |
| Resume, s | 1.55 (1.46–1.60) | 1.59 (1.54–1.63) | 0.25 |
| Relist, s | 6.4 (6.4–6.7) | 7.3 (7.0–7.5) | |
| No fault: pod events' p99, ms | 10.6 (10.5–10.9) | 12.0 (11.6–13.5) | |
| The same for endpoint slices, which every node watches | 69 (69–69) | 70 (69–70) | |

In `compat/cmd/heartbeats`, 2,000 nodes [patch their leases](writes-over-http.md) over HTTP with TLS. The build is `89921fd2`.

| | Offered a second | Done a second | p99, ms | Processor time for each, ms |
| --- | --- | --- | --- | --- |
| Caches | 3,000 | 2,999 | 4.2 (4.0–4.5) | 1.7 |
| Peer | 3,000 | 2,998 | 28 (24–144) | 5.1 |
| Caches | 10,000 | 9,998 | 12.0 (11.6–12.9) | 0.92 |
| Edges | 10,000 | 9,998 | 16.4 (15.1–16.6) | 1.1 |
| Peer, saturated | 10,000 | 4,914 | 10,200 | 3.7 |
| Caches, saturated | 30,000 | 28,452 | 1,178 (419–1,514) | 0.53 |

The store is no quicker than 0.5.0 with small, large or random values.

## Against the first version

`restarts`, with the three builds in turn under one simulator.

| | d9b89de | 0.5.0 | 295fd7bc |
| --- | --- | --- | --- |
| Resume: agents, s | 2.15 (2.11–2.26) | 0.25 (0.25–0.25) | 0.27 (0.25–0.30) |
| Controllers, s | 1.98 (1.96–2.06) | 0.33 (0.33–0.33) | 0.41 (0.36–0.57) |
| Relist: agents, s | 1.79 (1.78–1.97) | 0.61 (0.60–0.68) | 0.60 (0.59–0.85) |
| Controllers, s | 4.59 (4.57–4.69) | 3.72 (3.39–3.77) | 3.44 (3.39–4.68) |
| Write p99 meanwhile, ms | 54 (46–56) | 17 (15–19) | 19 (17–37) |
| No fault: events' p99, ms | 17.1 (14.2–26.3) | 6.9 (6.2–8.3) | 4.4 (3.9–7.7) |
| The caches' cores | 2.22 (2.17–2.24) | 2.49 (2.49–2.67) | **2.57** (2.45–2.86) |
| The members' cores | 3.74 (3.71–3.82) | 3.99 (3.99–4.02) | 1.94 (1.83–2.17) |

## Not measured

**None of these rows ran on the release's own servers (75996e06),** which have huge pages again, count dials differently and pace their moves. The store ran beside etcd only once, on cd3be8aa.
