# Replacing the authority failed the Lock calls that waited at a cache

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** When the old authority left the bundles, a waiting call failed, although its caller had a new certificate.

**Cause.** The cache had passed the call on over a connection with its old certificate. The member closed that connection, and ended the calls that waited on it.

**Fix.** A cache sends a waiting call again when a server of ours has sent it away (`deliver` in `crates/etcd/src/pass_on.rs`). That covers a member's orderly stop too. Calls on one lease already allow for each other. etcd's do not: the call that was cut off deletes the key that its repeat relies on, and two clients could hold the lock. So when an etcd member stops, the call fails, as it does for etcd's own clients. A new authority fails none there, since etcd judges a certificate only at the handshake.

**Test.** `a_call_at_a_cache_goes_on_waiting_when_its_member_sends_it_away`, and `bugs/scripts/rotation_fails_lock_waiters.py`.

**Cost.** The call may go to the end of the line.

**Considered and not built.** Dialling anew when the cache's certificate changes does not help a candidate that has waited since before.
