# A cache never got ready if its kubeconfig had an address in brackets as the server name

Status: fixed.

**Found by** a model tester of the cache in front of Kubernetes.

**How it showed.** With `tls-server-name: "[127.0.0.1]"`, kubectl connected and the cache did not.

**Cause.** Go drops the brackets, and rustls refuses such a name.

**Fix.** They are dropped when the file is read.

**Test.** `the_current_context_is_read_with_files_relative_to_the_kubeconfig` in `crates/gateway` failed without the fix.

**Cost.** None.

**Tried and failed.** Nothing.
