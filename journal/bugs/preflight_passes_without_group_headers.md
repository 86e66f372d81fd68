# `tidemark preflight` passed a control plane on which no cache gets ready

Status: fixed.

**Found by** a model tester of the new command or setting. It was in no release.

**How it showed.** kube-apiserver had a front proxy, but no `--requestheader-group-headers`.

**Cause.** The check named only a user.

**Fix.** That flag is required too.

**Test.** `TestPreflightSaysWhatToMendOnKubeadm`, and `bugs/scripts/preflight_passes_without_group_headers.py`.
