# Whose handshake goes first, and what a connection and a start cost

[Spare dials](spare-dials.md) supersedes the order of handshakes described here.

In a storm, 99% of nodes now have a connection after 5% of the handshakes, where it took 17 to 39%. With the proxy protocol, a node's pods resume in 0.7 of the time.
**Whole nodes are no sooner,** because a node's second program still waits among the spare handshakes. A process reaches its first handshake in 0.35 of the time of `c3b6403`, against a goal of 0.3. A connection costs about 1.4 times the
floor, against a goal of 1.2.

Unless noted, figures are from one virtual machine with 32 cores and a load of 130 to 290, and from builds without link-time optimization, except for `c3b6403`.

## The order

A Go client dials once for each watch, and sends all its requests over the first connection that is ready. Behind a balancer that holds connections, a node
makes 22 handshakes and needs two. Closing the spare ones would fail their requests, so they are only put off (`fb9dff4`).

We stopped a cache on two cores, queued 22 hellos from each of 300 addresses, and let it go on. The table counts the hellos, of 6,600, that had been answered
by each point, in two runs. The last four dials of an address stand for kube-proxy, and the others for the kubelet.

| Order of the dials | | Before (`511bf46`) | After (`154bcfe`) |
| --- | --- | --- | --- |
| Node by node | 99% of nodes have one answer | 2,356; 2,595 | 378; 321 |
| | Half have one for both programs | 1,682; 1,880 | 827; 791 |
| | 99% have one for both | 5,352; 5,486 | 4,253; 3,504 |
| Shuffled | 99% of nodes have one answer | 1,415; 1,144 | 302; 316 |
| | Half have one for both programs | 1,117; 1,040 | 888; 927 |
| | 99% have one for both | 4,466; 4,726 | 4,644; 4,622 |

The second program gains little, because nothing in a hello tells it from the first. An address's second turn goes to its newest dial, which helps only if the programs dial one after the other.

`real-nodes` with 320 nodes behind HAProxy, six restarts each. The differences are within the noise, and with 160 nodes on caches of one core the runs varied even more (0.9 to 7.9 s for whole nodes).

| p99 of a resume, s: median and range | A node's pods | Whole nodes |
| --- | --- | --- |
| Before | 3.0 (2.5 to 4.5) | 3.4 (2.5 to 4.9) |
| The queue, with no proxy protocol | 2.1 (1.3 to 2.5) | 2.7 (1.4 to 3.9) |
| The queue, with the proxy protocol | 2.6 (1.6 to 4.0) | 3.4 (2.9 to 4.4) |
| The same, with a P-256 serving key | 2.3 (1.6 to 4.3) | 2.3 (1.7 to 4.3) |

The P-256 key, which `tidemark certs --serving-like` issues, took the caches' median for those restarts from 10.0 core-seconds to 6.9.

We repeated this with 400 nodes and two HAProxies when the load had fallen to about 40. The caches' median was 8.7 core-seconds with the RSA key, and 6.0 with P-256.

| p99 of a resume, s: median and range | A node's pods | Whole nodes |
| --- | --- | --- |
| Before | 0.56 (0.47 to 0.72) | 0.59 (0.47 to 0.79) |
| The queue, with no proxy protocol | 0.54 (0.40 to 0.64) | 0.58 (0.43 to 0.70) |
| The queue, with the proxy protocol | 0.40 (0.35 to 0.44) | 0.66 (0.54 to 0.71) |
| The same, with a P-256 serving key | 0.48 (0.38 to 0.63) | 0.59 (0.38 to 0.74) |

A turn covers only the computing of the server's answer, so a slow client holds none. There are two turns for each thread, and after a handshake that may be spare, all other ready
work goes first. A waiting hello stays in the kernel. That needs the peek at the first byte, so we kept it.

## A connection

| Change | Its part of the profile, before and after |
| --- | --- |
| Parse the client's certificate once, not four times (`a6b9f19`) | 3.6%; 1.8% |
| Inherit socket options from the listener (`511bf46`) | 0.7%; 0.3% |
| Keep an RSA authority's key set up (`a6b9f19`, removed since) | 6.5%; 6.0% for all RSA |

In five alternating runs the median was 323 µs, against 226 for the floor and 303 for `c3b6403`. So **a connection is no cheaper than it was.** The floor and `c3b6403` agree on
X25519, while we now take the post-quantum X25519MLKEM768 that Go offers. Its arithmetic is 5% of our profile, besides its larger messages and buffers. We kept it, since kube-apiserver gives its clients as much.
The rest of the gap is spread over the allocator, tokio and rustls. A connection holds about 19 KB, down from 51, which is the work of the new HTTP/2 server.

## From exec to the first handshake

aws-lc gathers CPU jitter for about 40 ms before its first random number. `.cargo/config.toml` now builds it without, and it is seeded by the kernel and the processor.
The medians of 21 starts were 48.4 ms for `c3b6403` and 16.9 ms now, including two other programs that the measurement starts first. That was on four cores.
With all 32, a cache starts about a hundred threads before it listens, and the processor time until the first handshake was 83 and 49 ms.

aws-lc has only an environment variable for this, and `cargo install --git` reads no configuration from the repository. The manual therefore installs with `--path`, and names the variable for `--git`.
The only way round that we saw was to override a private symbol of aws-lc, which would break with its next release.
