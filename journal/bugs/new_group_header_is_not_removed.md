# A new identity header made any user with a certificate an administrator

Status: fixed.

**Found by** a model tester of certificates and guards.

**How it showed.** kube-apiserver restarted with one more group header. A user with no rights sent it with `system:masters`, and listed all secrets through the cache.

**Cause.** The names to remove came from kube-apiserver's config map, once for each connection. A process serves before it has written that map, and an admission webhook can keep it from writing at all.

**Fix.** The process itself is asked. Before a header that neither HTTP nor Kubernetes uses travels with the front proxy's certificate, the same connection carries a SelfSubjectReview of a made-up user, with a mark in that header. A header whose mark shows in the identity is removed, and so is one about which there is no answer. That covers user, UID, group and extra headers alike. Only the first user header is read, so the review is repeated until no mark shows.

An HTTP/1.1 connection, as for exec, may lead to another process behind a balancer. It now has its own check that the certificate counts as a front proxy's, and its own reviews.

**Test.** `processes::a_header_that_the_process_reads_is_removed_before_it_is_published` and `an_unknown_header_is_removed_if_the_process_cannot_be_asked_about_it` in `crates/gateway` failed without the fix. The script is `bugs/scripts/new_group_header_is_not_removed.py`.

**Cost.** One review for each new header name on each connection, and one more round trip for each exec or WebSocket. While reviews fail, unknown headers do not reach a proxied service.

**Tried and failed.** Nothing was built. Reading the config map more often would only shorten the gap, and a fixed list of headers would break `services/proxy`.
