# After etcd's permission for the prefix was taken from a cache and given back, any writer could change a guarded collection

Status: fixed.

**Found by** a model tester of the clients and connectors.

**How it showed.** A cache stood in front of etcd with authentication, and config maps named one writer. The operator revoked `/registry/` from the role of the cache's user, and granted it again.
In between, another writer's put was refused. 15 s after the grant, that writer deleted a confirmed config map through the cache's etcd port, in 3 of 3 runs. It is refused if the role is left alone, and by 0.6.0.
[The manual](../../docs/own-platform.md#who-may-write) says that only the listed `writers` may write a collection, over HTTP or etcd v3.

**Cause.** A refusal makes the cache read the rules afresh. If etcd then denies it the record, the prefix counts as hidden (`crates/etcd/src/rights/known.rs:286`): it has no guarded collections, and puts no condition on a write (`rules.rs:231`).
Such rules are read again only when a listing changes (`known.rs:302`), or when they refuse some other call. By reading, the same happens when a tenant's cache is first granted another prefix.

**Fix.** That a record was hidden is never taken to hold still. A write under such a prefix is judged by rules that are read during its call, and the cache asks for the record again each second.

**Test.** `a_record_that_etcd_had_hidden_counts_again_at_once`, and `bugs/scripts/regranted_cache_forgets_writers.py`.

**What it left.** [A grant that overlapped the call](grant_lets_one_write_through.md) still let that one write through, so such a write is now refused.
