# Is the simulator what we measure?

On one machine the simulator's readers take 42 GB in a storm, on the cores that the servers use. The last controller was
fresh at 3.76 s where the bytes alone would end at 2.3 s, timers were 16 to 19 ms late, and gets stopped at 84,000 a second
with the cache on 4 to 5 cores. Any of that could have been the simulator's doing.

## Reading

I expected hashing and line splitting to dominate. In a profile of the readers (`--scale 0.25`) they did not:

| Readers' CPU | Plain | TLS | gzip |
| --- | --- | --- | --- |
| The kernel's copy | 21% | 13% | 1% |
| Going to sleep and waking | 13% | 8% | 1% |
| Hashing | 11% | 7% | 3% |
| Finding line ends and members | 4% | 3% | 1% |
| Decrypting, and rustls's copies | | 16% | |
| Inflating | | | 61% |
| CRC-32 | | | 17% |

A plain reader took 2.6 GB a CPU-second, so a controller's thread was idle for most of its sync. What there was to remove:

| Found | Change |
| --- | --- |
| zlib-rs used no vector instructions, as flate2's default features were off. The caches' deflate had the same fault | Turn them on. Inflating pods: 1.1 to 1.5 GB/s. Deflating at level 2: no change |
| Inflating still dominated | sirocco: 2.8 GB/s before its CRC. zlib-ng made 1.6; libdeflate cannot stream |
| rustls reads its socket 4 KB at a time | A buffer under it |
| xxhash-rust picks its instructions at build time, so it used SSE2 | twox-hash, with the same digests: 20 to 31 GB/s |
| With `RUST_BACKTRACE` set, each refused connection captured a backtrace, 160,000 times a second in an outage | A plain `io::Error` |

With gzip the readers' CPU in a storm at `--scale 0.1` fell from 6.1, 6.1, 6.1 s to 3.0, 3.1, 3.1 s. **That gain is the
simulator's own**, and shows in full where a controller has one core. A real controller must also decode its objects.

**Without gzip, none of this made a storm shorter.** The old simulator and the new, both on the servers of `388f6df`, at
`--scale 0.25`, alternating on a shared machine:

| | Readers' CPU, s | Agents' p99, s | Last controller, s |
| --- | --- | --- | --- |
| Plain, old | 5.1, 5.2, 5.4 | 0.25, 0.24, 0.27 | 0.58, 0.65, 0.68 |
| Plain, new | 4.6, 4.4, 4.5 | 0.26, 0.36, 0.25 | 0.61, 0.68, 0.63 |
| TLS, old | 7.3, 7.9, 6.6 | 0.48, 0.37, 0.50 | 0.82, 0.82, 0.83 |
| TLS, new | 7.1, 6.5, 7.2 | 0.47, 0.48, 0.52 | 0.93, 0.91, 0.92 |

So a shorter storm on loopback is the servers' gain, as far as this size shows; the pair was not run at full size. The slower TLS
controllers are unexplained. The buffer is not the cause: on the servers of `589f385` they took 0.77, 0.66, 0.63 and 0.61 s with it, and
0.77, 0.74, 0.66 and 0.69 s without. The readers still use about half as much CPU as the caches.

Not built: hashing in one call (45 GB/s), which needs a cut at a fixed place and would save under half a CPU-second of a
storm; and, at that time, an HTTP client of our own. HTTP/2 [has one now](#a-resume-of-whole-nodes).

## Whole nodes

In a relist of `nodes`, 8,000 nodes take over 80 GB of services and endpoint slices, or about 23 GB in gzip. On one machine, inflating and
parsing that would take cores from the servers, where a real node brings its own. There were three ways to spend less:

| Option | Verdict |
| --- | --- |
| Check a sample of the nodes, and discard the others' bytes | No: an answer that is wrong for one node in 8,000 is what a shared block would get wrong |
| Hash each whole answer, and inflate each distinct one once | No: slices change 25 times a second, so few answers are equal |
| Cut at deflate's flushes, and inflate each distinct block once a thread | Built, as `inflate_once` |

A block is known by the hash of its bytes and of as much history as it proved to need: none, the block before it, or all 32 KB. Each
reader still adds up its own objects and its own CRC, and the checker gets its own events. A server that shares nothing is read as before.

The readers' CPU in the relist phase, at `--scale 0.25` with TLS on the servers of `3a519f1`, alternating on a busy machine, was 41 and 40 s
without it and 28 and 25 s with it. That includes the phase's steady events. Inflating is now 5% of their profile. The rest is
waking up, copying, decrypting and HTTP/2, at about 19 µs for each live event. Like the gain from sirocco, this one is the simulator's own.

## A resume of whole nodes

**The goal was a third of the simulator's cost, and it reached about three quarters.** A resume of `nodes` took the simulator 24 core-seconds beside the caches' 38, so on one
machine it is part of the limit. All figures here are from a fast machine with a load of 180 to 330 on 32 cores. Each set of simulators ran side by side, on the same seed and
on the servers of `c3b6403`, with TLS and gzip.

| `nodes --scale 0.2`, three seeds | `8440cac` | `be7e49a` |
| --- | --- | --- |
| `simulator_core_s` of a resume | 8.0, 6.6, 6.9 | 6.0, 5.0, 5.7 |
| The same of a relist | 26, 26, 34 | 25, 25, 33 |
| The workers' cores with no fault | 1.07, 1.52, 1.79 | 1.00, 1.20, 1.70 |

The next table has the workers' core-seconds over the whole phase of a resume, at `--scale 0.1` or `0.125`, as a share of the first simulator's in the same run. Each row includes those above it.

| Change | Share, in five runs | Verdict |
| --- | --- | --- |
| `7a54fc3`: an HTTP/2 client of our own, in place of hyper and h2 | 0.52, 0.74, 0.84, 0.81, 0.85 | Kept. It also checks framing and flow control with no code of the servers' |
| `ef6f4bb`, `024535a`: the coordinator decodes no reports during a run, and a shared block's CRC is quicker to append | 0.57, 0.69, 0.78, 0.80, 1.45 | Kept, because each left the profile. The gain is within the noise. In the last run the phase lasted far longer |
| `951b3f7`: a busy thread wakes once a millisecond | 0.53, 0.77, 0.80, 0.87, 0.80 | **Removed.** It showed no gain, and added up to a millisecond to every latency |
| `adf0d08`: a server's certificate is verified once | In the last three runs of the row above | Kept. It saves one of a handshake's two verifications |

In three other runs, with every process confined to eight cores, the shares ranged from 0.7 to 1.4, mostly with the length of the phase. A loaded machine batches wake-ups by itself, so waking less often
may yet pay on a quiet one.

I expected the HTTP/2 library to be half of the cost, and it was about a fifth. What is left is flat:

| The simulator's profile in a resume | Share |
| --- | --- |
| The kernel: sockets; going to sleep and waking | 19%; 10% |
| Public-key arithmetic and hashes of the handshakes | 12% |
| Allocating and copying | 13% |
| The writers and the reports | 10% |
| tokio | 8% |
| rustls and decrypting | 8% |
| Readers, fingerprints and inflating | 8% |
| HTTP/2 | 5% |

The kernel, the handshakes and the writers alone are half of that, which is more than a third of the old cost. Going lower would mean skipping the handshakes' signatures, or reading sockets late, and either
would change what is checked or measured. To take the simulator out of a figure, give the workers machines of their own.

## Closed loops

**The limit on gets was the number of clients.** 512 of them, each waiting about 6 ms, made 76,000 a second. 4,096 made 205,000,
with the cache on 12 cores and the readers on 10. `goals` now has both phases, on a worker with a thread for every core.

I suspected the question to the coordinator before each read. A build that never waited for it, and so checked less, was not
clearly faster in four alternating runs on a busy machine:

| Thousand gets a second | Asking first | Not waiting | Median wait, ms |
| --- | --- | --- | --- |
| 512 clients | 77, 113, 151, 112 | 83, 113, 181, 76 | 0.6 |
| 4,096 clients | 169, 268, 282, 92 | 200, 222, 265, 166 | 1.4 to 4.9 |

The wait is 11 to 22% of a loop, which bounds the gain. The question stays.

Writers are alike. In one run at 300 B, 256, 1,024 and 4,096 of them made 54,000, 79,000 and 140,000 writes a second from
the same coordinator, so it does not cap the rate. It does use more CPU than a member (4 cores at 54,000), with a flat profile
of allocation, wake-ups and HTTP/2, and its time is part of each write's latency, for etcd too. The `writes` workloads now
have phases of 64, 256 and 1,024 writers.

## Spreading clients

Of 100,000 agents, one of twelve caches was offered 20,900. Clients retry every 150 ms on average and tried every cache at
once, so a cache that listens 30 ms before the others takes a fifth of the fleet. Nothing made later clients avoid it.
Controllers, too, landed at random after an outage.

Each worker now counts its connections to each cache, takes the emptiest, and gives up after three retries, as
`deploy/haproxy.cfg` does. Both halves matter: counting alone cannot take back the early fifth, but an attempt that tries
only four caches, emptiest first, mostly passes over the one that is ahead. A test holds twelve caches within 10% in that case.

To check the model, HAProxy 2.6 was put in front of three caches: `tidewater --scale 0.1`, three runs each, on a busy machine.

| Balancer | Connections after the storm | Agents' p99, s | Last controller, s |
| --- | --- | --- | --- |
| The simulator's | 273, 274, 273 | 0.23, 0.23, 0.23 | 0.31, 0.35, 0.32 |
| HAProxy with no health checks | 274, 273, 273 | 0.25, 0.24, 0.24 | 0.63, 0.80, 0.47 |
| HAProxy checking `/readyz`, as `deploy/haproxy.cfg` then did | 409, **1**, 410 | 0.62, 0.63, 0.78 | 0.94, 0.93, 1.16 |
| The same, checking a dead cache every 20 ms | 410, **1**, 409 | 0.82, 0.76, 0.59 | 1.05, 1.16, 0.72 |

So the simulator matches HAProxy without checks. **Checks on `/readyz` cost about half a second, and left one cache empty in
every run**, until [the configuration was changed](balancer.md). Checks are not simulated: they would take a faulty cache out of
the clients' sight, and a thousand workers would each make their own. Without them, a client that leaves a cache avoids it on
its next attempt, or the emptiest cache, which may be the broken one, would get it straight back.
