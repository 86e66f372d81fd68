# kube-apiserver's prefix without a slash leaves the cache empty

Status: fixed.

**Found by** a model tester of the cache in front of Kubernetes.

**How it showed.** With `kubernetes.io` as both `--etcd-prefix` and `--prefix`, the cache held nothing and passed every read on.

**Cause.** kube-apiserver puts a slash before the value, and the cache took it as typed.

**Fix.** With `--kubeconfig` the cache does the same.

**Test.** `in_front_of_kube_apiserver_a_prefix_begins_with_a_slash` in `crates/cache`. It fails with the fix taken out.

**Cost.** None was seen.

**Tried and failed.** Nothing.
