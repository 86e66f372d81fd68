# In front of etcd, a Lock call that is cancelled during an outage keeps its place, and then blocks the lock

Status: fixed.

**Found by** a model tester of clients and connectors.

**How it showed.** [A call that fails or is cancelled loses its place](../../docs/etcd-api.md#locks-and-elections), unless it was just granted or its cache crashes. A call waited at a cache in front of etcd.
etcd was down for 15 s, and the caller gave up 1 s into that. The cache kept running. 15 s after etcd's return the key was still in line. When the holder unlocked, nobody held the lock, but a new call
waited behind that key. It stays for as long as its lease is renewed. That showed in 3 runs of 3, and not with an outage of 8 s or none. 0.6.0 has it too.
The cache logs "a call could not give up its place in the line for a lock".

**Cause.** `insist_on` (`crates/etcd/src/waiting_line/waiter.rs`) is meant to repeat the deletion "until it is committed or refused for good". It repeats one whose outcome is unknown, a referral, "no leader" and
"too many requests". But a cache that finds no connection fails with `WriteError::NotSent`, which `may_have_been_committed` excludes, and so counts as refused for good. That takes 10 s, or no time once the cache has lost its proof.
By reading, `claim` gives up in the same way, and Campaign shares the code.

**Fix.** It repeats every write that no server has taken, of which a referral is one kind.

**Test.** `a_call_that_is_cancelled_while_etcd_is_out_of_reach_loses_its_place_afterwards`, and `bugs/scripts/outage_keeps_cancelled_lock_call.py`.

**Cost.** A cancelled call keeps its memory until etcd is back, and tries ten times a second, as a waiting call does.
