# Locks in front of etcd

**In front of etcd a cache runs Lock and Campaign itself, with the transactions that a member uses.** It no longer passes them on. This stands. It supersedes the
repeated calls of [proxy_reload_fails_granted_lock](bugs/proxy_reload_fails_granted_lock.md) and its three sequels, and the check of [campaign_at_etcd_outlives_its_lease](bugs/campaign_at_etcd_outlives_its_lease.md).

## The problem

etcd's Lock is Go's mutex, run inside the server. Reading `client/v3/concurrency` showed two faults, and its election has both too:

- When a waiting call is cancelled, it deletes the lease's key, whoever else relies on that. So [two callers held one lock](bugs/cancelled_lock_at_etcd_frees_holder.md).
- When it is cancelled during its first transaction, it deletes nothing. So [a cancelled call left its key](bugs/cancelled_lock_leaves_key.md).

A cache can mend neither from outside. It also needed five fixes to pass on a grant that it could not trust.

## The design

`crates/etcd/src/waiting_line/waiter.rs` has the protocol once. It asks a `LineStore` for transactions, for the call's position, and for a sign of change. A member answers from its history.
A cache reads the position with one linearizable transaction, because a lock's name need not lie under its prefix.

A watch only says when to look again. If it fails, the call looks after 0.5 s, and if it is silent, the call compares two keys every 5 s. So a stray, a frozen member or a proxy can delay a grant, but cannot make one.

The first cache of a chain does this, and also adds the write to [Go's takeover](bugs/go_mutex_loses_adopted_key.md). The caches behind it see only transactions, so their release does not matter.

| Option | Verdict |
|---|---|
| Pass the call on, and keep the cancellation from etcd | A caller that has left gets the lock |
| Run it at the cache, with no marks | Safe. But the key of a crashed cache, or of a write whose answer was lost, could not be given up by cancelling a retry. etcd allows that |
| With marks that are swept, as on our store | A client at etcd takes a key over without writing it. A sweep would then free a held lock, where etcd does not |
| **With marks that nobody sweeps** | Chosen. A key is deleted only when a call on its lease ends, as at etcd, and [only while it is not first](bugs/cancelled_lock_frees_direct_holder.md) |
| Run it at the cache in front of our store too | It would delete `cut_off.rs` and the passing on of waiting calls. But a member notices a crashed cache at once. Without that, each of its waiters would hold its line up for 3 to 6 s. Not built |

## Numbers

150 Lock calls on held locks, each cancelled after 0 to 20 ms, on loopback and a busy machine. The figure is the keys that were left, by reset and by closing the connection.

| Called | Keys left |
|---|---|
| etcd itself | 58 and 39 |
| A cache of 0.5.0 in front of etcd | 25 and 26 |
| This design | 0 and 0 |
| Our store, directly or through a cache | 0 and 0 |

In one run of 60 s, twelve callers at two caches retried on their leases and gave up 2,926 calls, while etcd's three members were killed and paused one at a time.
Of 1,601 grants none overlapped, each holder's key was there, and each answer's revision was above the last.

## Cost and limits

- A free lock takes two round trips to etcd instead of one. A call that has waited takes one more write, and a second key while it waits.
- The waiters of a cache that crashes keep their places until they call again or their leases end. One that stops in order first gives them up.
- A call at etcd itself, or through a cache of 0.5.0, still has etcd's faults, and [can harm calls on the same lease](bugs/direct_lock_call_frees_holder.md).
- If the outcome of the first write stays unknown after three attempts, and the lock was free, its key can stay. That holds at etcd too.

## The rules in 0.6.0

- While a call waits, it has a second key on its lease, whose name starts with `tidemark_waiting_`. Names under `/registry/secrets/` get none.
  Without that key, a cancelled retry keeps the place that a crashed server's call left on its lease.
- A cache gives waiting calls connections of their own, 40 on each, so that they hold up no write or renewal. A proxy before the store
  should allow 80 streams on a connection.

| | On Tidemark's store | In front of etcd |
|---|---|---|
| The call is run by | A member | The first cache that gets it |
| If its turn has come when the server acts on its cancellation | The key is deleted | The key stays, since a call at etcd itself may have been granted on it |
| If that server crashes | The other members delete both keys 3 to 6 s after the call's turn has come. A call that was only that slow goes to the end of the line | The key stays until the caller calls again or its lease ends |
| If the member behind a cache stops | The call goes on waiting, but may lose its place. After a crash it fails | The call keeps its place |
| If that member is cut off while the others go on | The call fails with `Unavailable` | The call keeps its place |
