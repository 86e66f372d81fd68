# The peer, and how it was tuned

The peer is three kube-apiservers 1.34.3 on three etcds 3.7.4. `compat/internal/peer/nodes.go` holds its
flags, and `scripts/compare` runs a workload against it. A ratio against a badly run rival says nothing, so
every choice below was made in the peer's favour.

**The times on this page are not results.** They were taken on 32 cores shared with builds and fault tests, at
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
  `scripts/compare peer` and `peer-json` run either; the first pipes the simulator's writes through
  `compat/cmd/protobuf-encoder`.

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
