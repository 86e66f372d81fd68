# Writer deletes other tenants record

Status: fixed.

**Found by** a model tester of rights and guards.

**How it showed.** In front of etcd, a plain writer deletes another prefix's record of collections with a range, through a cache's etcd port; the same deletion by its key is refused. It takes plain use (two prefixes in one etcd).

**Cause,** with the lines of e512f444. crates/etcd/src/records.rs:102-117: a range is judged by the records that this server holds, and a cache holds only its own prefix's. For keys that it does not hold, only `/registry/tidemark%` and the outside prefixes are taken to exist (records.rs:91-100).

**The same mistake elsewhere.** Starting_member_lets_writer_delete_record; writes/tenants_cache_ignores_writers.

**Fix.** In front of etcd, a cache judges a range by the records of all listed prefixes. [Judging a right with the act](../judging-with-the-act.md) has the rules, their costs and the ideas that lost.

**Test.** `every_write_under_another_prefix_follows_that_prefixs_latest_record`, and `bugs/scripts/writer_deletes_other_tenants_record.py`.
