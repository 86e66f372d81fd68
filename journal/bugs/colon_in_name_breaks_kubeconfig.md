# Colon in name breaks kubeconfig

Status: open.

**Found by** a model tester of real clients.

**How it showed.** For a name like `logs:node-1`, which docs/clients.md recommends, `certs --server` writes `logs:node-1.kubeconfig`, which neither `$KUBECONFIG` nor Python's `load_kube_config(path)` can name. It takes an operator's documented step.

**Cause,** with the lines of e512f444. crates/net/src/pki.rs:57 takes the colons out only for `system:node:`.

**Fix.** None has been tried.

**Test.** `bugs/scripts/colon_in_name_breaks_kubeconfig.py`, which is expected to fail.
