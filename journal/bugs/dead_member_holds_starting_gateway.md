# Dead member holds starting gateway

Status: fixed.

**Found by** a model tester of the manual's procedures.

**How it showed.** At about one start in three, the cache passes `/readyz` and serves no list of any kind for 20 s. Each list waits 10 s and gets 429, and resumes wait too. kube-apiserver answers the same list at once. It takes ordinary fault (one of three members is down, and a cache in front of kube-apiserver 1.34 starts).

**Cause,** with the lines of e512f444. No kind's history begins (crates/cache/src/gateway/shown/follower.rs:144) until the feature gates have been read from kube-apiserver's `/metrics` (crates/gateway/src/kinds/defaults.rs:55, from supplier.rs:384). For that page 1.34 dials one of its `--etcd-servers`, and waits 20 s for a dead one ("Failed to get storage metrics"). The call has no timeout of its own, and reads are held meanwhile, not forwarded.

**Fix.** While the cache waits for the feature gates, it asks again every second, up to ten times, and takes the first answer.

**Test.** `the_feature_gates_are_asked_for_again_while_the_first_answer_is_awaited` in `crates/gateway`, and `bugs/scripts/dead_member_holds_starting_gateway.py`.

**Cost.** A slow kube-apiserver gets a few more requests for that page.

**Not built.** A timeout. On a busy kube-apiserver it would end every attempt.
