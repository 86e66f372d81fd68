# Serializable read misses http write

Status: fixed.

**Found by** a model tester of a record of clients under faults.

**How it showed.** After a cache has acknowledged a write over HTTP, a serializable Range at its own etcd port returns the old value, in 1 to 5% of tries. It takes plain use.

**Cause,** with the lines of e512f444. Only crates/etcd/src/pass_on.rs:186 calls `Acknowledged::note`. Writes over HTTP go to the store by `Mirror::txn_for` (crates/cache/src/http/write/swap.rs:213), and the etcd front end (crates/etcd/src/kv/read.rs:274) never hears of them.

**Fix.** The note of acknowledged writes belongs to the mirror, and the etcd front end shares it. `Mirror::txn_for`, through which every write over HTTP goes, notes each answer before it returns it.

**Test.** `a_serializable_read_includes_a_write_that_the_cache_confirmed_over_http` in `crates/tidemark/tests/cluster/own_platform/writes/races.rs`, and `bugs/scripts/serializable_read_misses_http_write.py`.

**Cost.** A serializable read just after a write over HTTP waits for the feed, as it does after one over etcd v3.
