# A failed write was not sent, was refused, or is unknown

**Result.** Every call to upstream takes one path, which needs no client's gRPC call: `Upstream::txn`, `range` and `call`. A failure has one of three outcomes, and only `NotSent` is sent again.
What keeps a call within the cache's history is a *guard*, which is chosen once for each history.

## The problem

The loop that passed a call on had 118 lines and seven mutable variables, and was a method of a client's gRPC call. Its `Upstream` had 15 methods, most of them about connections. So the cache's own three
writers went round it, and two of them did not check who had answered. Writes over HTTP could not have used it. Error texts decided whether a write was repeated, and one
rule [repeated writes that had been applied](bugs/proxy_refusal_repeats_write.md).

## The outcomes

| Outcome | Evidence |
| --- | --- |
| `NotSent` | No connection took the request's message, which is then taken back. Or a GOAWAY excluded its stream. Or the status has the mark `tidemark-not-taken` in its metadata |
| `Refused` | The server's own status, with a code that states a verdict, such as `PermissionDenied` or `NotFound`, from a server that passes the guard |
| `Unknown` | All else: a reset, a proxy's page, a timeout, `Unavailable` without the mark, and an answer that the guard withholds |

From etcd, `ResourceExhausted` is unknown too. By its source, the write that takes it over its quota is applied, and then gets that code.

One use of texts is left. Servers of 0.5.0 set no mark, and a member that is stopping must still pass its writes to them during an upgrade. It goes with the support for that release.

## The guards

| Upstream | The call names | The answer |
| --- | --- | --- |
| Tidemark's store, directly or through caches | The cache's [position](timelines.md) | Must lie on its timelines |
| A cache in front of etcd, or 0.5.0 | The run that the probes trust | Needs no check |
| etcd | Nothing | Must come from a member of the cluster, while the trusted process lives |

## Options that lost

| Option | Why not |
| --- | --- |
| An id on each write, so that any can be repeated | It needs a replicated table, and does nothing for etcd |
| Refuse every caller with a status instead of `REFUSED_STREAM` | grpc-go repeats a write after that reset, and not after `Unavailable`. So other clients still get the reset |
| One trait for probes, the feed and scans as well | Those differ between the stores only in which call they try first. Two implementations would repeat the rest |
| Let a cache hold another cache's call for the usual 10 s | Built. A cache that was cut off then used up its caller's time, and `calls_leave_the_other_cache_when_that_is_cut_off` failed. It now gives the call back after 1 s, and the caller dials anew |
| Work a call's metadata out once | Built. A starting member then kept naming no history, and the others kept refusing its writes. A checked upgrade from 0.5.0 showed it, as 9 of 6,078 writes that timed out |
| A position on serializable reads too | Built. A member that lags and has no leader could then answer none |

## The rules in 0.6.0

- A member that is starting or stopping passes writes to the other members. Before it stops, it gives the writes that it has
  already taken up to 1 s to finish. A member refuses a write that is passed on from another history of the store.
- Only a server with [the cache's history](../docs/guarantees.md#after-losing-touch) takes its calls. Tidemark's servers check that for each call, also behind an HTTP/2 proxy. After a refusal the cache dials anew, so that a balancer can choose another.
- etcd checks nothing, so a call that it answers after the cache has lost its connection to the trusted process fails with `Unavailable`.
  If a balancer has led a call to another etcd member, the cache asks that one for its cluster's members before it passes the answer on. A stray's answer becomes `Unavailable`.
