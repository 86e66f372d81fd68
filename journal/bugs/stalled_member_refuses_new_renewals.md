# A member whose disk has stalled refuses the Go client's new renewal streams, and the lease ends

Status: fixed.

**Found by** a model tester of the core.

**How it showed.** [The manual](../../docs/storage.md#when-the-disk-fails) says that a member whose disk stalls passes lease renewals on. A follower's disk had stalled for 10 s when
`etcdctl lease keep-alive` began to renew a lease there, with no other address. The lease ended and its key was deleted, in 2 runs of 2. A renewal without `hasleader` at the same member gets its TTL.
In a run under load, Go clients with all three addresses kept their leases. 0.6.0 does not have it.

**Cause.** Go's client asks for a leader on its renewal streams, and a stalled member reports that it has none. `Call::interruption` (`crates/etcd/src/call.rs`) spares the renewal streams that are open.
`Call::admit` has no such exception: `depends_on_leader` spares renewals only at a cache, and `substitutes` only writes. So each new stream is refused.

**Fix.** A stalled member takes its own clients' new renewal streams while it hears a leader. One that is cut off too still refuses them, so that they go elsewhere.

**Test.** `a_stalled_member_takes_a_new_stream_of_renewals_that_needs_a_leader`, and `bugs/scripts/stalled_member_refuses_new_renewals.py`.

**Cost.** None.
