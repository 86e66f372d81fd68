# Writes over HTTP

**Result.** This stands, except that a line of writers [no longer hands on a version](bugs/writers_in_line_never_win.md), and that each write has [a budget](bugs/defaults_multiply_one_write.md). A standalone cache or an edge takes creates, updates, patches and deletes, and each is one compare-and-swap at the store.

Heartbeats as merge patches of Leases, from 2,000 client-go nodes with a TLS connection each, on three stores and three servers. `89921fd2` and the peer (kube-apiserver 1.37 on etcd) ran in turn on an idle machine with 32 virtual cores, which they shared with the clients. Each figure is the median of three runs, with the range. The command is `compat/cmd/heartbeats`, which checks every answer.

| | Offered a second | Done a second | p99, ms | CPU of all servers for each, µs |
| --- | --- | --- | --- | --- |
| Full caches | 10,000 | 9,998 | 12.0 (11.6 to 12.9) | 919 (901 to 927) |
| Edges, beside one full cache | 10,000 | 9,998 | 16.4 (15.1 to 16.6) | 1,074 (1,062 to 1,112) |
| Peer, at most 500 at once | 10,000 | 4,914 (4,582 to 5,090) | 10,200, since it fell behind | 3,746 (3,592 to 4,052) |
| Full caches | 3,000 | 2,999 | 4.2 (4.0 to 4.5) | 1,668 (1,666 to 1,761) |
| Peer | 3,000 | 2,998 | 28 (24 to 144) | 5,119 (4,864 to 5,142) |
| Full caches | 30,000 | 28,452 (27,751 to 29,808) | 1,178 (419 to 1,514) | 529 (495 to 531) |

The goal was 10,000 a second with a p99 of 25 ms, on a third of the peer's processor time. Caches take 0.25 of it and edges 0.29. At 3,000 a second, which both can serve, it is 0.33. Our nodes showed certificates and were authorized as owners, and the peer's were spared both. Half of our cost is the store's, and it falls with the rate as more writes share a round of Raft.

- **The meaning.** 18,000 random requests in four seeds got the same codes, reasons, faulty fields, warnings and objects as from a CRD on kube-apiserver 1.37, on our store and on etcd. "Wrong guesses" says what that leaves out.
- **Faults.** Four runs of the audit's `edits` and `edits-etcd`, of three minutes each, were linearizable. They had 256,000 answered requests, and 834 writes of unknown outcome that took effect, each once.
- **Restarts.** At a fifth of Tidewater on 16 cores of a busy machine, in three runs each, agents were fresh in 0.35 to 0.38 s before (`3df4bc53`) and 0.35 to 0.37 s after (`b7d21367`). The caches took 6.4 to 6.9 and 6.6 to 6.7 core-seconds.

## The problem

A controller-runtime program with its own kinds ran on kube-apiserver and died on Tidemark at its first write. A model tester recorded what that program, kubectl and Python's client send. Those requests need Kubernetes' rules for a custom resource and little else: no server-side apply, no admission and no garbage collector.

## Where the old version comes from

An update needs the stored object, for the uid, the status, the generation and the rights.

| Option | Round trips | Outcome |
| --- | --- | --- |
| The store applies the patch, as a new log command | 1, and no conflicts | Not built. It does not work on etcd, and every member would have to understand objects alike |
| Read at the store, then swap | 2 | What an edge does, since it has no copy of all keys |
| Swap against the cache's copy, which may be stale | 1 | What a full cache does |

A swap that succeeds proves that the copy was current. One that fails returns the stored version. The trap is the answer that needs no swap: a 404, a conflict, a dry run, or a patch that changes nothing. From a stale copy each of those is a wrong answer, so they wait for a linearizable read.

Two more things are compared in the same transaction:

- **The record of collections.** A cache that lags would otherwise write under an old schema, old rights or an old prefix, where nobody reads any more. If the record is newer, the cache waits for it and parses the request again.
- **On etcd, the value,** if it came from memory. A restored etcd uses its revisions again, and a write can reach it before the cache has dropped its copy. No test makes that race happen.

Several writes are never joined in one transaction. That would save calls, but no watch can resume from [a revision of several events](../docs/guarantees.md#revisions-of-several-events).

## Many writers of one object

At first a write that lost just tried again, as in kube-apiserver. With N racers that is about N²/2 transactions, each through Raft. Now a write that loses with a version from the store begins a line for that key in its cache, and each in the line starts from the version that the last one made.

| 5,000 patches a second on 300 Leases, drawn by Zipf's law with exponent 1.1 | Outcome |
| --- | --- |
| Racing (as in `d93e0f0b`) | The fair queue filled, and client-go gave up after ten 429s |
| Lined up (`89921fd2`) | All succeeded: 3,172 a second, p50 3.0 ms, p99 1.7 s |

One run each, on 16 cores of a busy machine. The busiest Lease was offered about 1,000 writes a second, and one object takes at most one for each round trip. That queue is the p99.

## A flood of writes

At first writes queued only for memory, of which one client could take enough for 2,000. A model tester kept 3,000 patches of pods in flight at a cache on three cores. They filled the connection to the store, and everybody else waited behind them. Each row is one run on a busy machine. All four are in the commit "Try seats and turns against a flood of writes".

| | Heartbeat p50, ms | Event p99, ms | A paged list of all pods, s | Patches a second |
| --- | --- | --- | --- | --- |
| Memory alone | 232 | 85 | 1.7 | 8,300 |
| **Seats: 128 in flight for a client, and 512 for clients of one kind** | 17 | 9 | 0.34 | 7,200 |
| A busy connection's writes take the scheduler's turns, as its reads do | 6 | 3 | 3.7 | 7,500 |
| Both | 4 | 5 | 2.1 | 7,900 |

Seats won, since turns made the list six times slower. They made no clear difference to 10,000 heartbeats a second. If the flood has 100 certificates of one kind, a heartbeat still takes 61 to 74 ms and the list 0.7 to 1.2 s. The limit for a kind is no lower because all nodes are one kind.

## Unknown outcomes

client-go repeats any request, a POST included, after a 429 or a 5xx with `Retry-After`. So 429 means that nothing was changed, and a write that may have reached the store gets 504 with no such header. One flag is set before a swap is sent and cleared when it has certainly failed. It decides both that answer and whether the request may be parsed again.

## What differs from a custom resource, and why

| Difference | Reason |
| --- | --- |
| A built-in kind makes a trip through its protobuf | That checks every type with the table that reads use already. One `"priority":"3"` would cost every Go client its list. Quantities needed a check of their own |
| An unknown member stays if the stored object has it, and so does a bad label | Objects from the etcd port have them, and `kubectl label` must not delete data |
| Built-in kinds other than Leases may be replaced with no `resourceVersion`. A Node is created with its status, and a Secret's `stringData` is merged | Programs rely on these |
| A strategic merge patch of an Event is taken, if it has no list and no directive | Both of client-go's recorders count repeats that way, and it then means the same as a merge patch |
| A new object is stored in the encoding of its request, and keeps it | Those who write protobuf also read it, and a program at the etcd port may expect its JSON back |
| The finalizers `orphan` and `foregroundDeletion` are refused | Nothing would ever remove them |

The `json-patch` crate follows RFC 6902, but kube-apiserver takes a missing member for null in `test`, `replace` and `copy`. We do too. The crate has no limits, and 40 `copy` operations would ask for terabytes, so each operation is measured first.

## Who may write without TLS

A port with `--insecure` only read before, and may face a network for that reason. It takes writes only with `--anonymous-writes always`. A loopback port takes them by default, since a local program could write to the store anyway. The exceptions are a cache that has its own certificate for the store, a request with `Origin`, which any web page can make a browser send, and a request that shows a proxy. A local TCP proxy that adds nothing cannot be told from a local program. The changelog has the step for it.

## Wrong guesses

- I made Events a default collection before reading why they [had not been one](bugs/describe_configmap_fails.md): beside a kube-apiserver the empty list can be wrong.
- The comparison with kube-apiserver found a fault that my own tests had passed: a dry run answered with no `resourceVersion`. It also found five corners, such as that a create with a `resourceVersion` gets 500, but 201 as a dry run.
- The comparison leaves out three cases in which we still differ, all of them mistakes by the client: a patch that changes `apiVersion`, which we always refuse; two bad options at once, of which we name the first; and a wrong `kind` together with an unknown field. It also keeps kube-apiserver from tracking `managedFields`.
- I thought that a refusal could ignore the body. [Over HTTP/1.1 it cannot](bugs/early_refusal_breaks_next_request.md).
- I expected parsing and conforming JSON to matter. In a profile of the caches they were a tenth of the time, the allocator another tenth, and the kernel a third. The rest was flat, so the rules stay on `serde_json::Value`.
