# Preflight passed an etcd with members that were too old

Status: fixed.

**Found by** a model tester.

**How it showed.** On the first node whose etcd was upgraded, preflight said that caches fit. A cache with the `--upstream` that it advised exited.

**Cause.** It checked only `--etcd-servers`, which with kubeadm names the node's own member.

**Fix.** It also checks each member that it advises.

**Test.** `bugs/scripts/preflight_passes_old_etcd_members.py`.
