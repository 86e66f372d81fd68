# Measuring stock clients, and what tests with real servers found

The simulator's readers decode nothing and retry promptly, so its figures hid that a real Go controller was slower on
Tidemark than on kube-apiserver. `compat/bench` runs real informers instead. [Its method](../compat/README.md) is in
the docs; this page has the choices behind it.

**The times here are not results.** They come from 32 cores shared with builds and fault tests, at a load average of 25 to
200. The figures to quote are in docs/performance.md.

## Why one controller is not within 15% of its own decoding

The goal was that one informer of 40,000 pods should take at most 15% longer than its decoding alone. In three sittings
(medians of five, in seconds):

| From memory | From a Go server that only writes a prepared buffer | From Tidemark |
|---|---|---|
| 1.08 | not measured | 1.86 |
| 1.00 | 1.56 | 1.90 |
| 1.30 | 1.80 | 2.24 |

The first guess was that the cache rendered too slowly. But a server that does no work at all is already 40 to 55% over.
A profile of the client shows one reason: Go's HTTP/2 sends a flow-control frame after every 4 KiB that the application
reads, and does so on the goroutine that decodes. That is one TLS write for about every pod, and no server setting changes
it. So the benchmark reports both floors. Tidemark is 22 to 24% over the second. That run also has 300 writes a second
going on in the client's process, which the floors do not, and the rest of the gap was not traced.

## The peer at its best

One run of each. "Resume" is all servers killed, with refused connections and client-go's backoff.

| Peer | Load average | One controller, s | Resume: agents' p99, s | Last controller, s |
|---|---|---|---|---|
| 1.37, streaming lists (client-go's default) | about 88 | 5.45 | 13.7 | 18.2 |
| 1.37, a list and then a watch | 49 to 197 | 3.14 | 11.9 | 15.9 |
| 1.34, streaming lists | 25 to 49 | 3.13 | 9.8 | 13.3 |

The load differs more than the settings do, so this does not rank them. In every run all informers had to list again,
because a restarted kube-apiserver has no history. 1.37 needed two changes to [the peer's flags](peer.md): it refuses to start
with `APIServerIdentity` off unless `UnknownVersionInteroperabilityProxy` is off too, and it never becomes ready without the
admission registration API.

## 5,000 nodes need a quiet machine

With local rules, over etcd, the nodes' p99 was 2.8, 7.6, 76 and 6.6 s in four runs, and 95 s in one run directly on
kube-apiserver. None of them counts, because the writes' p99 was over 4 s in each. The guess was that Go's collector stalls
50,000 informers and the writer together, so the fourth run paused it during the restart. That did not cure it, and was not kept.
That run's profile shows that the clients' process used 25 s of CPU during the restart and got 2.5 cores. A fifth of that was
dialing. The writer shares that process, so its latency cannot tell a starved client from a slow etcd.

## Mistakes in the benchmark

- client-go spaces a process's error reports 1 ms apart. With thousands of informers in one process, that would have coupled
  their retries, so the benchmark removes that one handler.
- Go dials once for each waiting request until it knows that the server speaks HTTP/2. 5,000 nodes with ten watches each ran
  out of sockets. A node now dials once.
- A key has one write in flight, so that the ledger is in order. Later writes to a popular key used to queue behind it, and
  the wait was reported as the store's latency. The writer now draws another key.
- When a server is killed, up to 5% of the nodes' informers list again although the cache could resume them. In the one run whose
  log was read, Go's HTTP/2 had reported the loss as "force closed via ClientConn.Close", which client-go takes for an undecodable event.

## What the comparisons with real servers found

| Found by | Fault |
|---|---|
| Equality of the safe kinds | A new job is stored with no labels and served with its template's, so a selector on jobs missed it. Comparing only settled objects would not have shown this: it took a watch from before the job's creation |
| The same | A CSI node written by 1.34 gained an empty `status` in JSON, and a list of custom resources lacked its empty `continue` |
| Random rights | A certificate with no common name but the group `system:masters` could read secrets. kube-apiserver refuses it |
| The same | Callers with good tokens got 502 at random. kube-apiserver closes an HTTP/2 connection on which it sees an anonymous request or a bad token, and such callers shared one with them |
| Every kind through the gateway | API services are stored as JSON but served as protobuf. They are now passed on |

## The benchmark flattered Tidemark, and the peer had better settings

Its balancer held the peer's clients until all three kube-apiservers passed `/readyz`, where a real one admits each by itself.
And it took the revision that a client must reach before a held dial, so a client that had waited was judged by an older goal. Both are mended.
The peer's settings were then tried again on a quiet machine: 1,000 agents, 3 controllers and 40,000 pods, one run of each, in seconds.

| kube-apiserver | Admitted | Held dials: agents' p99; last controller | Refused: the same | Rolling: p99 interruption |
|---|---|---|---|---|
| 1.37 | By `/readyz` | 15.9; 29.9 | | 1.5 |
| 1.37, no `--shutdown-send-retry-after` | By `/readyz` without storage readiness | 20.7; 41.8 | | 1.6 |
| 1.37 | Once it listens | 7.7; 13.9 | 8.3; 32.7 | |
| 1.34 | By `/readyz` | 8.7; 26.4 | 7.2; 28.7 | |
| 1.37, no streaming lists | By `/readyz` without storage readiness | 6.7; 9.5 | | |
| **1.37, no streaming lists** | **Once it listens** | **4.5; 7.8** | **6.2; 8.7** | |

The guess had been that a health check helps the peer, since an unready server sends clients into backoff. It does the opposite, probably because the first
server that passes gets the whole fleet. The last row is now the default, and makes the peer twice as fast as the README used to say.

All informers and the writer used to share one process, which is why no run of `nodes` was valid. They are now spread over workers, which get a copy of the ledger.

## Do late events make controllers write more?

Two earlier pairs of runs had shown 40% more updates through a cache than directly. To find the cause, one rollout of 2,000 pods on 200 nodes ran three ways at the same time:
directly, through a cache, and through a cache whose feed from etcd was held back by 20 ms. It used kube-apiserver 1.37 with the real controller manager and scheduler, and
ran three times, at a load average of 170 to 200 on 32 cores. *Lateness* is the time from a write's answer until its event, for a client on the same route.

| Route | Lateness p50; p90, ms | Updates of deployments and replica sets | Of those, refused as conflicts |
|---|---|---|---|
| Direct | 0; 0.04 to 0.2 | 498, 380, 475 | 36, 29, 34 |
| Through a cache | 0; 3 to 24 | 536, 386, 473 | 76, 41, 61 |
| The same, 20 ms late | 16 to 20; 26 to 44 | 492, 379, 551 | 81, 85, 106 |

The 40% did not come back: the total was between 0 and 8% higher. Late events do cause *conflicts*, since a controller that has not yet seen its own last write
sends the next one with an old version. Those rose by 40 to 110% through the cache, and to about three times with the added delay. A cache now waits for kube-apiserver's own event,
so it is always one hop later than that server. The hop's tail was long here because the machine was overloaded. It was not measured on a quiet one.
