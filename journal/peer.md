# The peer, and how it was tuned

The peer is three kube-apiservers 1.34.3 on three etcds 3.7.4. `compat/internal/peer/nodes.go` holds its
flags, and `scripts/compare` runs a workload against it. A ratio against a badly run rival says nothing, so
every choice below was made in the peer's favour.

**The times under "Measured" are not results.** They were taken on 32 cores shared with builds and fault tests, at
a load average of 50 to 270, and the same setting varied fourfold. Only large effects show through. The
figures to quote are in docs/performance.md.

## Settings chosen by reading, not measured one by one

| Setting | Why |
|---|---|
| etcd built from its Go module | conda-forge's 3.4.16 makes kube-apiserver turn off consistent reads from cache and streaming lists |
| Anonymous access, P-256 certificate | It cannot serve plaintext, but need not verify a client certificate on each request |
| No priority and fairness, no in-flight limits, 10 min request timeout | It refuses nobody for load, and a 2 GB list is not cut off |
| Only the API groups that it needs, no admission webhooks | Fewer watch caches to start |
| `ConcurrentWatchObjectDecode` | Off by default; one goroutine otherwise decodes every event |
| No inconsistency detection, size estimates or object counts | Each scans etcd in the background |
| etcd: 32 GiB quota, progress every 5 s, `GOGC=200` | The default quota is 2 GiB. Progress keeps quiet watch caches recent |
| No multi-key transactions, for either system | It splits their events |

## Measured

`tidewater --scale 0.05`, two runs of each. CPU is that of the three kube-apiservers from the kill until
everyone is fresh, which suffers less from the machine's load than the times do. Unless a row says
otherwise: tuned flags, `GOGC=200`, protobuf in etcd, controllers that list and then watch.

| Variant | CPU, s | Agents' p99, s | Last controller, s | Largest server, GB |
|---|---|---|---|---|
| As above | 116, 62 | 19.4, 5.0 | 40.5, 7.0 | 9.3, 2.1 |
| Stock flags, `GOGC=100` | 78, 74 | 17.7, 19.4 | 25.6, 25.3 | 2.5, 3.5 |
| `GOGC=100` | 83, 84 | 15.0, 10.9 | 22.7, 23.4 | 1.9, 2.9 |
| **`GOGC=400`** | 68, 53 | 12.4, 7.2 | 19.6, 12.0 | 3.6, 3.4 |
| JSON in etcd | 75, 69 | 15.3, 9.6 | 24.7, 15.3 | 3.5, 3.2 |
| Controllers list in pages of 5,000 | 91, 83 | 18.6, 12.9 | 20.8, 15.8 | 3.5, 3.3 |
| Controllers stream their initial state | 243, 208 | 12.7, 8.5 | 83.8, 59.2 | 2.2, 2.2 |

- **Its controllers should list, not stream.** kube-apiserver closes a watcher whose buffer of new events
  fills, and a large initial state takes long enough for that to happen. The controller then starts over.
- **`GOGC=400` used the least CPU**, so it is the default, with a `GOMEMLIMIT` from the machine's size to keep it
  from running out. The limit was never reached in these runs. Compare memory at `GOGC=100`.
- The tuned flags save no CPU that shows here, and protobuf against JSON storage is within the noise.
  On a quiet machine it is not (below). `scripts/compare peer` and `peer-json` run either; the first pipes the simulator's writes through
  an encoder in Go, which the simulator has since replaced with its own.

## On a quiet machine

Commit `e904ca2`, 32 cores, three alternating runs on new seeds, no promise broken: median and range. `goals --scale 0.1`
with its steady phase cut to 1 s, and the peer's controllers listing.

| | Tidemark | Peer |
|---|---|---|
| All caches killed: agents' p99, s | 0.24 (0.24–0.26) | 6.4 (6.0–7.3) |
| The same, last controller, s | 0.52 (0.47–0.56) | 9.5 (9.4–11.1) |
| The same with JSON in etcd (`tidewater`): agents, s | | 13.5 (12.8–16.2) |
| With JSON in etcd: last controller, s | | 16.6 (15.4–28.7) |
| Leader killed in the refill: agents, s | 0.30 (0.27–0.33) | 8.8 (7.1–11.7) |
| Leader killed in the refill: last controller, s | 0.54 (0.53–0.61) | 13.8 (11.1–27.8) |
| Rolling restart: p99 interruption, ms | 1.4 (1.1–1.5) | 822 (727–1,020) |
| Rolling restart: interruptions that ended in a relist, % | 0 | 25 (20–26) |
| Agents' delivery p99 while 20 controllers sync, ms | 14 (9–17) | 90 (81–146) |
| Gets on one cache, 512 clients, thousand/s | 76 (70–82) | 17.7 (14.3–20.2) |
| Gets, 4,096 clients | 205 (188–219) | 15.0 (11.6–16.3) |
| Quiet lists, 512 clients, thousand/s | 89 (44–102) | 5.1 (4.6–5.5) |
| Quiet lists, 4,096 clients | 100 (84–113) | 21 (15–23) |

- **Protobuf in etcd halves the peer's time to fresh**, so it is the setting to compare with.
- **Compare each side at its better number of clients.** The peer's gets are saturated by 512, on 13 cores; Tidemark needs
  more clients to reach 12 cores. That gives 11.6× for gets (8.9× against the 23,000 that the peer made in an earlier sitting).
  Its quiet lists each wait about 100 ms, so more clients help it, and the ratio falls from 17× to 4.7×.
  The 3 s with 4,096 clients include their connecting, which for the peer means TLS handshakes.
- An interruption ends when a resume is accepted, not at the next event, so Tidemark's 1.4 ms is one reconnection.

With no cache, `direct --scale 0.02`: 160 agents and 20 controllers each read all 40 MB, as etcd has no selectors. Pages of
500 suit etcd: with 10,000, in one run on a busy machine, it took four times as long and five times the memory.

| | Tidemark's store | etcd |
|---|---|---|
| Agents' p99 time to fresh, s | 1.00 (0.97–1.19) | 1.70 (1.59–1.82) |
| Write p99 meanwhile, ms | 61 (49–71) | **38** (37–43) |
| Largest member, MB | 389 (388–389) | 885 (866–936) |
| Write to event, p99, ms | 4.6 (4.2–5.8) | 6.4 (6.1–6.5) |
| Get, p99, ms | 2.3 (2.1–3.4) | 4.4 (4.1–11.2) |
| Gets on three members, 512 clients, thousand/s | 91 (60–91) | 57 (39–57) |
| The same, 4,096 clients | 143 (123–151) | 46 (42–47) |

## How large it goes

At `--scale 0.25` (100,000 pods, 500 MB), `GOGC=200` and no memory limit, one run completed: agents' p99 79 s, last
controller 88 s, with peaks of 28, 35 and 41 GB. etcd sent 8.9 GB, where three refills need at most 1.5 GB. That fits
its known behaviour: a consistent list that waits 3 s for a lagging watch cache is answered from etcd. Nothing
larger was tried. At `--scale 0.1` a server peaked at 5 to 9 GB.

## Mistakes that would have flattered Tidemark

- The simulator relisted after any end of a watch. The peer ends slow watches cleanly, and real clients resume
  from that. At `--scale 0.05` its controllers were still not fresh after 170 s. They now resume.
- Raising `--request-timeout` also makes a stopping server keep its watches that long, so a rolling restart
  hung. `--shutdown-watch-termination-grace-period` and `--shutdown-send-retry-after` cure it.

## What still counts against it

The simulator reads JSON. client-go would ask kube-apiserver for protobuf, which is cheaper to encode, so real
Go controllers would sync sooner than these do. It also pays for TLS, which Tidemark does only with `--tls`.
