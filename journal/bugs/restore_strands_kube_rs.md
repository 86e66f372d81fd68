# After a restore, kube-rs kept the replaced history of a kind that is passed on

Status: fixed.

**Found by** a model tester of the cache in front of Kubernetes. No release has it.

**How it showed.** etcd was restored by the manual. kube-rs repeated a refused resume six times in 40 s, held a pod that the restore had removed, and lacked a new one.

**Cause.** [The refusal of such a resume](passed_on_resume_crosses_restore.md) had the HTTP status 410. kube-rs lists again only after an ERROR event, which is what kube-apiserver sends.

**Fix.** A watch in JSON gets 200 and that event. One in protobuf or CBOR, and a WebSocket, still get the status, on which client-go lists again too. That was [fixed later](restore_refuses_watch_by_status.md).

**Test.** The tests of restores in `crates/gateway/tests/gateway/fallback.rs` now ask for the event, and four failed without the fix. The script is `bugs/scripts/restore_strands_kube_rs.py`.

**Cost.** None known.

**Tried and failed.** Nothing.
