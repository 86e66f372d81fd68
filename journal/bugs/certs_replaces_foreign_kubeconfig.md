# `tidemark certs` replaced another cluster's kubeconfig

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** `certs --admin admin --server URL` replaces another cluster's `admin.kubeconfig` in `--dir`, with the key inside it, without `--overwrite`. It takes plain use.

**Cause,** with the lines of e512f444. crates/tidemark/src/certs.rs:205 writes it unchecked; the check at :177-193 covers only `.crt` and `.key`.

**Fix.** Without `--overwrite`, it replaces only a kubeconfig that uses the key which it renews. That is checked before any file is written.

**Test.** `a_kubeconfig_is_replaced_only_to_renew_it`, and `bugs/scripts/certs_replaces_foreign_kubeconfig.py`.
