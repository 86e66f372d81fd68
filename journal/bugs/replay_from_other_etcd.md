# Replay from other etcd

Status: open.

**Found by** a model tester of the connectors to Kubernetes.

**How it showed.** A resume from memory skips a confirmed change, and adds an object that the cache's etcd never had. There is no 410, and a list at the same cache lacks that object. It takes rare (kube-apiservers disagree on `--etcd-servers-overrides`, the other etcd began as a copy, and a cache is away for over 20,000 revisions).

**Cause,** with the lines of e512f444. crates/gateway/src/kinds/long_past.rs:76 (`alike`) compares only defaults, and does not locate the kind at that server. The check in crates/cache/src/gateway/shown/replayed.rs (`link`) sees only versions that are still live, so it passes if those keys have been written again.

**Fix.** None has been tried.

**Test.** `bugs/scripts/replay_from_other_etcd.py`, which is expected to fail.
