# Asking as the caller, and leaving late reads to kube-apiserver

**Result.** No token travels in a body, and a read that the cache cannot review or answer in time goes to kube-apiserver as its caller.
Four outages that kube-apiserver alone does not have are gone. This replaces the reviews of [passing-on](passing-on.md).

**Problem.** Every read depended on a review that the cache asked for in its own name, through queues and connections that all
callers shared, and it refused what it could not review. Each row is a run against Kubernetes 1.34. The later runs were made together,
on 32 cores that other work kept at a load of 110 to 150.

| Fault | At c3b6403 | Now | What mends it |
| --- | --- | --- | --- |
| An admission webhook matches every resource | It is sent every reader's token | It sees none | Self-reviews (b8f2968) |
| That webhook is down | Every read gets 429, and a restarted cache is never ready | All are answered | Passing on. A connection's check reads the user's name from a 403, which comes before admission |
| Controllers fill `workload-high` | Reads wait 10 s or fail | None fails, or takes 3 s | Self-reviews run at the caller's level. A leader's lease has a better level than its review, so it is passed on after 0.5 s |
| One of two kube-apiservers freezes | No reads for 9 s. Requests with a token hang for minutes | Reads go on, and none hangs | Choosing the server that owes the fewest answers, and closing its HTTP/1.1 connections after 15 s of silence |
| One caller cancels 10,000 reads a second | Other callers' writes get 502 | All 200, the slowest in 0.8 s against 0.2 s directly | Reviews are never cancelled. A connection is retired after 180 cancellations, and a caller may make 640 a second |

The changes were not measured one at a time. Each has a test in `crates/gateway/tests/gateway/fallback.rs`, and all of those failed before.

## Options

Only the last row was built.

| Option | Why not |
| --- | --- |
| Keep the cache's own reviews, at a priority level of their own | Webhooks still see tokens, and still fail reviews |
| Send the read itself with a bad option, and take a 400 for a yes | It needs no admission, but takes an error for a right, and fills the audit log with failures |
| Pass on every read that is late | A restart makes every read late, so kube-apiserver would get the storm that the cache is there for |
| **Self-reviews, and a bounded way round them** | |

## Why the limits look as they do

- **Three nested limits.** A fair queue over callers is not enough: flow control holds a request for up to 15 s, and 5,000 nodes that
  are held would occupy every turn. Callers in the same groups usually share a priority level, so they share a limit too.
- **A queue that moves is not a failure.** In a storm a review waits for seconds while kube-apiserver answers others in milliseconds.
  Passing the read on would cost it more than the review. So a read gives up only when nothing ahead of it has been answered for 2 s.
- **A turn ends with the objects, not with the watch.** Otherwise a webhook that stays down would let only 32 of a fleet's watches be open.
- **A watch returns only when the cause has gone.** Ending each after a few seconds would have a fleet start all its watches again and again.
- **Why 180 cancellations.** Go frees a cancelled stream at once, but keeps it in the queue for a handler, and closes the connection at 400.
  We first meant to hold each cancelled request until its answer. That would let a write run long after its client had given up.

**Left as a limit.** HTTP/1.1 has no ping, and the health check sees only the process that a balancer gives it. So behind a balancer,
a request with a token can wait at a frozen process until the balancer or the client gives up. [That is now fixed](bugs/token_waits_at_frozen_apiserver.md).
