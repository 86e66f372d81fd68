# A cache sends a slow list of a custom resource up to six times

Status: open.

**Found by** a model tester of storms in miniature.

**How it showed.** A resource should cost kube-apiserver one list. With a watch cache that was 8 s late, one cache on a busy machine sent six lists of 4,000 custom objects, and kube-apiserver read five or six copies from etcd. On a calm machine it was three lists and one copy.

**Cause.** `crates/gateway/src/kinds/listing/mod.rs` sends the first page again after 1, 2, 4, 6 and 9 s, to the same server. For a custom resource that page is everything. `kinds/location.rs` and the comparison after an upgrade do the same.

**Fix.** Not tried yet. Repeat only requests with `limit=1`, and list at a revision that the watch cache has.

**Test.** `bugs/scripts/slow_list_is_sent_six_times.py`, which is expected to fail.
