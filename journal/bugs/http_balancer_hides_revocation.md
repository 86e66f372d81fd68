# With only the API and a balancer that ends TLS, a revoked user is shown newer objects

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** The manual says that a revoked permission stops working as soon as it does at kube-apiserver. HAProxy ended TLS for two kube-apiservers, and checked `/readyz`. One lost etcd. A user's binding
was deleted, and then a config map was written. Neither kube-apiserver showed it to that user, but the cache's lists at revision 0 did, for 8 to 12 s. With requests dealt out in turn, that showed in 1 of 2 runs,
and on 0.6.0 too. With reviews sent to the cut-off server, as in the script, it showed in 2 of 2. It did not show when that server kept etcd.

**Cause.** A review counts once a read from etcd succeeds on the same connection (`crates/gateway/src/apiservers/as_caller.rs:83`). Such a balancer can give the two requests to different processes.
[The earlier fix](revocation_missed_until_readyz_fails.md) admits this, and the manual does not.

**Attempt.** Behind such a balancer, only a single request is sure to stay with one process. So one answer has to show both the permission and that etcd was reached, or else name its process. These requests were sent
with the user's token to the script's two kube-apiservers, once before and once after the cut and the revocation. None was built into the cache.

| Request | With etcd | Cut off | Outcome |
| --- | --- | --- | --- |
| The review | Allowed, then denied | Allowed at once | Its headers name no process, so it cannot be paired with the read from etcd |
| The user's own list, with a made-up `continue` token beyond the last key | An empty page, then 403 | No answer in 4 s | It would do for lists, but a user may have only the right to watch |
| The user's own watch for 1 s, with or without `sendInitialEvents=false` | 200, then 403 | 200 after 1 s, with an error event | The status is the same. On a quiet resource, only the watch's clean end proves anything, a second later |

So no request was found that proves a watch's permission promptly, and a watch shows the same objects as a list. A fix along these lines would delay every watch by a second, rest on the private format of
kube-apiserver's tokens, and put reads that the user never made into the audit log. It would do so behind every balancer, since we thought that the cache cannot tell which ones end TLS. It was not made.

**Fix.** The cache [notices such a balancer, and refuses it](../where-tls-ends.md).

**Test.** `TestManagedClusterRefusesABalancerThatEndsTLS`, which fails without the fix. `bugs/scripts/http_balancer_hides_revocation.py` accepts the refusal, and its case `tcp` must be served.
