# Preflight passed a balancer that ends TLS

Status: fixed.

**Found by** a model tester.

**How it showed.** It said that caches with only the Kubernetes API fit. Such a cache never got ready.

**Cause.** It checked nothing for that mode.

**Fix.** Where it advises that mode, it runs the cache's own check of where TLS ends, and says that a pod's way may differ. `--balancer-passes-tcp` skips that, as it does in a cache.

**Test.** `bugs/scripts/preflight_passes_balancer_that_ends_tls.py`.
