# A cache's flags were judged by `--kubeconfig`, and not by its mode

Status: fixed.

**Found by** a model tester.

**How it showed.** In front of kube-apiserver, `--edge`, `--etcd-listen`, `--limits` and `--denied` made a cache exit with 1, where a usage error has 2. In a pod, it refused `--apiservers` and `--shutdown-delay-duration` for want of `--kubeconfig`.

**Cause.** The first four were checked after the start. The other two were left to the parser, which cannot tell that it runs in a pod.

**Fix.** One function chooses the mode and judges the flags, right after they are parsed.

**Test.** `a_flag_that_does_not_fit_the_mode_is_a_usage_error_and_a_pod_needs_no_kubeconfig` in the cluster tests.
