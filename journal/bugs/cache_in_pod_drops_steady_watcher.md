# A cache in a pod dropped a slow but steady watcher

Status: fixed.

**Found by** a model tester.

**How it showed.** Python's stock client took 2 s for each of 3,000 config maps, and died after 181 and 358 of them. From kube-apiserver it got all.

**Cause.** The manifest gave `--stall-timeout=60s`, because that default depended on `--kubeconfig`, which a pod lacks. Giving the flag also shortens `--watch-stall-timeout` from 10 minutes.

**Fix.** The default is 60 s in every mode that stands in front of kube-apiserver, and the manifest leaves the flag out.

**Test.** `a_cache_in_a_pod_waits_for_slow_readers_as_long_as_kube_apiserver` in `cache`, and `bugs/scripts/cache_in_pod_drops_steady_watcher.py`.
