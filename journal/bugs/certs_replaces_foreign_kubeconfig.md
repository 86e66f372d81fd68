# Certs replaces foreign kubeconfig

Status: open.

**Found by** a model tester of the operator's tools.

**How it showed.** `certs --admin admin --server URL` replaces another cluster's `admin.kubeconfig` in `--dir`, with the key inside it, without `--overwrite`. It takes plain use.

**Cause,** with the lines of e512f444. crates/tidemark/src/certs.rs:205 writes it unchecked; the check at :177-193 covers only `.crt` and `.key`.

**Fix.** None has been tried.

**Test.** `bugs/scripts/certs_replaces_foreign_kubeconfig.py`, which is expected to fail.
