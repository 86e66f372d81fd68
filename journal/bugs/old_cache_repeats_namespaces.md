# During the upgrade, a paged list of namespaces holds some twice

Status: fixed.

**Found by** a model tester of the operator's tools and upgrades. 0.6.0 does not have it by itself.

**How it showed.** The store and one of two caches were upgraded. The first page came from that cache, with `a`, `b` and `c`. The cache of 0.6.0 took its token, and answered 200 with the whole list, so the client got those three twice. It showed in 3 of 3 runs. A balancer can lead any client there, and does so for all clients of a cache that stops. [The runbook](../../docs/runbook.md#restarting-and-upgrading) says that the promises hold throughout an upgrade, and the changelog says to follow the token as for any kind.

**Cause.** 0.6.0 never gave a token for namespaces. It reads the revision of one, but ignores its key (`crates/cache/src/http/namespaces.rs` at e512f444). This release gives them in the same format (`VERSION` in `crates/kube/src/token.rs:9`). A token for namespaces that 0.6.0 takes for another history's would get 410 there.

**Fix.** A list of implied namespaces ignores `limit` and gives no token, as in 0.6.0. The API allows that.

**Cost.** A client gets all namespaces in one answer.

**Test.** `a_list_has_one_page_and_an_idle_one_can_be_followed_from_before_the_window` in `crates/tidemark/tests/cluster/http_api/namespaces.rs`, and `bugs/scripts/old_cache_repeats_namespaces.py`.

**Since 0.8.0** the script takes 0.7.0 for the earlier release, because no older one [may run beside this one](../carry-less.md).
