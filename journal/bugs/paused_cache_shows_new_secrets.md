# A cache in front of etcd that was paused sent a plain reader the secrets of a newly recorded prefix

Status: fixed.

**Found by** a model tester of the clients and connectors.

**How it showed.** A `--reader` without the permission for secrets watched `/blue/` at a cache's etcd port. The cache was paused for 5 s. Meanwhile the operator recorded that prefix, waited 3 s, and copied a secret there.
When the cache went on, the reader got the secret's value, in 4 of 4 runs. Without the pause it got nothing.
[The manual](../../docs/collections.md#a-second-prefix) says that recording a prefix guards its secrets a second later. Only [the journal](../judging-with-the-act.md) allows for a server that lags.

**Cause.** A cache learns of other prefixes by asking once a second (`crates/etcd/src/rights/known.rs:31`), and goes by its last reading however old that is. A forwarded watch is ended only after the next reading (`end_of_watching`),
so it relays what etcd has sent meanwhile. By reading, forwarded gets have the same gap (`check_secrets`), and so has a cache whose reading waits at a frozen member.

**Fix.** A cache shows such a caller what it has fetched from etcd only by a reading of the listings that began less than a second before. Otherwise the call reads them itself first. That holds for gets, transactions that only read, and each message of a stream.

**Test.** `a_cache_that_cannot_look_for_new_prefixes_shows_none_of_their_secrets`, and `bugs/scripts/paused_cache_shows_new_secrets.py`.

**Cost.** While etcd has no leader, such a caller's serializable reads outside the cache's `--prefix` fail.

**What it left** is fixed too: [a new prefix inside the cache's own](paused_cache_shows_inner_secrets.md).
