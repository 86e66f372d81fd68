# A cache that has lost the store fails a reader's serializable get, if that is its first call

Status: fixed.

**Found by** a model tester of the changes to who may write, revoke and renew.

**How it showed.** A cache with TLS on Tidemark's store was ready, and nobody had called its etcd port. The store was killed. A reader's serializable get then timed out, while an administrator's was answered.
It showed in 3 of 3 runs, and neither with 0.6.0 nor after one earlier call. [Only in front of etcd](../../docs/guarantees.md) should such a read wait for the store.

**Cause.** A cache begins to read the prefixes' rules only at its first call with a certificate (`crates/etcd/src/rights/known.rs:151`). Until it has them, each caller without the permission for secrets
waits for a read upstream (line 163). So a standby cache fails the clients that move to it in an outage.

**Fix.** A cache whose etcd port has TLS follows the rules from its start, and passes `/readyz` on its HTTP port only once it has them.

**Test.** `a_ready_cache_serves_its_first_reader_without_the_store`, and `bugs/scripts/cut_off_cache_refuses_first_reader.py`.

**Cost.** Such a cache reads the listings once a second even if nobody calls it.

**Rejected, by reasoning.** Serving a reader before the rules are known could show it the secrets of another prefix.
