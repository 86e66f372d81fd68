# Client certificate of cache skips writers

Status: fixed.

**Found by** a model tester of rights and guards.

**How it showed.** Through that cache's etcd port, every writer replaces and deletes the objects of a collection with `writers`. It takes an operator's documented step (`--upstream-cert` with a client's certificate, whose name is in `writers`, as it must be for any listed writer to get through that cache).

**Cause,** with the lines of e512f444. crates/cache/src/etcd_side.rs:208-212: on our store a cache judges nothing and only names its caller. crates/etcd/src/writers.rs:48-54: the store drops that name, because the certificate is no server's, and judges the cache's name in its place. Nobody judges the caller.

**The same mistake elsewhere.** The opposite side of defaults/client_with_host_name_skips_writers. Lease revocations and locks use the same check.

**Fix.** A write that names another caller is refused unless its certificate has the group `tidemark:caches`. [Judging a right with the act](../judging-with-the-act.md) has the rules, their costs and the ideas that lost.

**Cost.** Caches need new certificates before the upgrade.

**Test.** `a_claim_to_speak_for_another_is_refused_without_the_group_of_caches`, and `bugs/scripts/client_certificate_of_cache_skips_writers.py`.
