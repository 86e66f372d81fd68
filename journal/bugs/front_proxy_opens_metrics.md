# Callers without credentials got the metrics through a front proxy

Status: fixed.

**Found by** a model tester of certificates and guards.

**How it showed.** With the proxy's authority in `--ca`, a request that it passed on with no user got `/metrics` and `/tidemark/status`.

**Cause.** Those two paths judged the certificate by `--ca` alone, so the proxy stood for whoever was behind it.

**Fix.** They judge a caller as every other path does, and `system:anonymous` is nobody. Until kube-apiserver's lists have been read, `--ca` decides, less the authority of the cache's own proxy certificate. If it has no other, the front proxies' names are refused.

**Test.** `processes::a_front_proxys_certificate_opens_the_metrics_only_to_a_user_whom_it_names` and `without_kube_apiserver_the_metrics_are_open_to_clients_but_not_to_a_front_proxy` in `crates/gateway` failed without the fix. The script is `bugs/scripts/front_proxy_opens_metrics.py`.

**Cost.** A scraper's certificate must come from an authority that kube-apiserver trusts.

**Tried and failed.** Nothing.
