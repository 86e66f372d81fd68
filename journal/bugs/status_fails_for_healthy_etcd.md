# Status fails for healthy etcd

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** In front of a healthy etcd without TLS, `tidemark status` always exits with 1 and prints `PROBLEM  NAME:` with no reason. Given one of three members, it also dials the others at their peer URLs and calls them unreachable. So "check `tidemark status`" after restoring etcd, and the runbook's wait between restarts, never succeed. It takes plain use.

**Cause,** with the lines of e512f444. crates/tidemark/src/endpoints.rs:270 fetches /readyz by HTTP/2, which a plain etcd hands to its gRPC server; crates/tidemark/src/status.rs:213 and :244 use `peer_ur_ls`.

**Fix.** The commands fetch pages over HTTP/1.1, and `status` asks further members at their client URLs.

**Test.** `TestStatusFindsAllOfEtcdFromOneMemberAndFailsOnlyIfOneIsDown`, and `bugs/scripts/status_fails_for_healthy_etcd.py`.

**Cost.** None.
