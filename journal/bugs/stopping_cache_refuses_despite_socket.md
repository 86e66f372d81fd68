# With an inherited socket, a stopping cache in front of kube-apiserver gives new clients 429

Status: open.

**Found by** a model tester of the latest fixes.

**How it showed.** The manual promises [restarts that refuse nobody](../../docs/deployment.md#restarts-that-refuse-nobody) if a supervisor holds the port. A write of 6 s was under way at SIGTERM. Of 58 reads on new connections, 28 got 429 with "the server is stopping", in 3 of 3 runs. It passes without the slow write. A build from before fd2dca36 answered all reads, in one run with a write of 4 s.

**Cause.** `crates/net/src/server.rs:261` refuses new connections while the cache finishes its last requests, by reading for up to 60 s. It does that on an inherited socket too, where they could have waited in the queue for the next process.

**Test.** `bugs/scripts/stopping_cache_refuses_despite_socket.py`, which is expected to fail.
