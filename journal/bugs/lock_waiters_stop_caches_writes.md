# Behind a proxy, waiting Lock calls stopped a cache's writes and renewals

Status: fixed.

**Found by** a model tester of the store's core. 0.4.0 has it too, with twice as many waiters.

**How it showed.** A cache reached the store through HAProxy in `mode http`, or etcd had `--max-concurrent-streams 100`. With 60 Lock calls waiting
at the cache, a put there failed after 10 s. The holder's renewals never arrived, so it lost its lease and its lock.

**Cause.** Waiting calls took the connection that all calls share, and each has a second stream that notices a cut-off member. Once the server's
limit on streams is reached, further calls queue unsent.

**Fix.** Lock and Campaign take connections of their own (`net/src/waiting_pool.rs`), with 40 calls on each. A connection on which a call was
`Unavailable`, or not sent within a second, gets no more calls. That covers lower limits, and a balancer that led it to a wrong server. As no other call checks these
connections, the cache makes sure that an etcd is no stray before it sends the call, as it does for Observe.

**Test.** `stream_limits::waiting_lock_calls_hold_up_no_renewal_and_no_unlock`, and `bugs/scripts/lock_waiters_stop_caches_writes.py`.

**Cost.** One more connection once a cache has passed on such a call, and another for each 40 that wait. Those count among the client's descriptors.
In front of etcd, each such call takes one more round trip. With a limit below 80 streams, a burst of calls takes seconds to find room: at 16, all of 60 were in line within 14 s, but not within 3 s.

**Tried and failed.** Nothing. A connection for each call was not tried: 4,096 waiters would use up a proxy's connections, and each free lock would cost a handshake.
