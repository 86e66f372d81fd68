# A colon in a client's name broke its kubeconfig

Status: fixed.

**Found by** a model tester of real clients.

**How it showed.** For a name like `logs:node-1`, which docs/clients.md recommends, `certs --server` writes `logs:node-1.kubeconfig`, which neither `$KUBECONFIG` nor Python's `load_kube_config(path)` can name. It takes an operator's documented step.

**Cause,** with the lines of e512f444. crates/net/src/pki.rs:57 takes the colons out only for `system:node:`.

**Fix.** The kubeconfig's name has a dash for each colon. The certificate and the key keep their names, so an older kubeconfig works on after a renewal.

**Test.** `the_name_of_a_kubeconfig_has_no_colon`, and `bugs/scripts/colon_in_name_breaks_kubeconfig.py`.
