# A permitted user got 403 while kube-apiserver started

Status: fixed.

**Found by** a model tester of 0.7.0.

**How it showed.** kube-apiserver restarted with 20,000 role bindings. Lists and resumes of a permitted user got 403 through the cache, after which an informer lists again.

**Cause.** kube-apiserver answers before it has read its RBAC objects, and refuses everybody meanwhile. The cache uses unready kube-apiservers while none is ready, and takes up to 1 s to notice a restart. It passed such a refusal on, and it took such a review's no for a reason to forward the read.

**Fix.** A 401, a 403 or a review's no counts only if the process had passed `/readyz`, but for etcd, on that very connection before it got the request. Any other becomes 429, and so does that of an unready kube-apiserver while another is ready. A yes always counts, since what a starting kube-apiserver lacks can only add rights. See `crates/gateway/src/apiservers/startup.rs`.

- A process never starts twice, so each connection is asked until it has passed once. 200 real refusals cost one more request. A connection that fails takes no more, so a balancer's next choice gets a chance.
- The question goes as an administrator through the front proxy, and otherwise with the cache's token. A cache that has only a certificate borrows the caller's token, which then needs Kubernetes' default right to `/readyz`. Without it, that caller may get 429 in place of 403.
- If that token is bad, or there is none, kube-apiserver closes the connection after one request. The cache then checks the address after the refusal, once for all who wait, and believes it if the same process is ready. Behind a balancer that leads to starting kube-apiservers, such a cache can still pass on a 401, or an anonymous caller's 403. The manual has no such set-up: with etcd, `--apiservers` names the kube-apiservers themselves, and with only the API the cache has a token. A bad token costs a second dial.
- The cache never repeats a refused request. kube-apiserver refuses before it acts, so the client may. A pod or node behind its `proxy` path may refuse after acting, so such a write is not sent to an unready kube-apiserver at all, and its answer is never replaced.

**Options that were dropped.** Distrusting every unready kube-apiserver was built first. It turned real refusals into 429 while etcd had no quorum, and `TestGatewayRefusesAReadAsSoonAsKubeAPIServerDoes` failed. Asking only after a refusal would believe one that was made just before the process got ready. Sending nothing to an unready kube-apiserver would stop the reads that it serves without etcd, and the administrator who wants to mend it. Checking only the address misses a balancer that checks only the port.

**Also found,** by reading: a read that its review had denied was forwarded with no check of its revision. If kube-apiserver then allowed it, it could resume from below a [floor](../floors.md). The check now follows such an answer.

**This probably explains** the 14 permitted reads that got 403 in [the last check of 0.7.0](../last-check-of-0.7.0.md), in a run with restores. Its record is gone, so we repeated the trigger: the script's case `restore` restores etcd and restarts kube-apiserver four times.
0.7.0 gave 403 in two runs of three, to 4 and 23 lists. The fixed program gave none in three. The audit's fleets now fail on any 403.

**Test.** `crates/gateway/tests/gateway/startup.rs`, `a_resume_that_its_review_denies_and_kube_apiserver_allows_is_held_to_the_floor`, `bugs/scripts/starting_apiserver_forbids_reads.py` and `starting_apiserver_forbids_tokens.py`.
