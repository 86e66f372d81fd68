# With an inherited socket, a stopping cache in front of kube-apiserver gives new clients 429

Status: open.

**Found by** a model tester of the latest fixes.

**How it showed.** The manual promises [restarts that refuse nobody](../../docs/deployment.md#restarts-that-refuse-nobody) if a supervisor holds the port. A write of 6 s was under way at SIGTERM. Of 58 reads on new connections, 28 got 429 with "the server is stopping", in 3 of 3 runs. It passes without the slow write. A build from before fd2dca36 answered all reads, in one run with a write of 4 s.

**Cause.** `crates/net/src/server.rs:261` refuses new connections while the cache finishes its last requests, by reading for up to 60 s. It does that on an inherited socket too, where they could have waited in the queue for the next process.

**Tried and failed.** A build stopped accepting on an inherited socket as soon as it began to finish. The script then passed. But HAProxy's checks wait in the same queue, so it
[cuts the sessions](second_port_cuts_stopping_caches_writes.md) again. With that bug's script on an inherited socket, and a write of 15 s, the write was cut after 6.6 s with no answer, in 2 of 2 runs.
Without the change it got 201 in 2 of 2. A write with an unknown outcome is worse than a 429, which client-go retries.

**Rejected, by reasoning.** A check cannot be told from a client before its connection is accepted, and an accepted one cannot be put back. Serving the new clients
[kept a busy cache from stopping](busy_cache_stops_late.md). Serving only their reads would pass the script, and still refuse their writes.

**Test.** `bugs/scripts/stopping_cache_refuses_despite_socket.py`, which is expected to fail.
