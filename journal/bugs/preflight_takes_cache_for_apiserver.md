# `tidemark preflight` took a cache for kube-apiserver

Status: fixed.

**Found by** a model tester of the new command or setting. It was in no release.

**How it showed.** With a kubeconfig that led to a cache, it reported 0 requests, and passed.

**Cause.** A cache answers `/metrics` with its own.

**Fix.** It refuses a server whose metrics are a cache's, and names `--apiserver`.

**Test.** `TestPreflightSaysWhatToMendOnKubeadm`, and `bugs/scripts/preflight_takes_cache_for_apiserver.py`.
