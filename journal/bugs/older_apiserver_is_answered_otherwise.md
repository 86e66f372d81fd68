# Older apiserver is answered otherwise

Status: open.

**Found by** a model tester of the connectors to Kubernetes.

**How it showed.** JSON from memory lacks `creationTimestamp: null` in templates (9 of 27 kinds on 1.30 and 1.33; on 1.30 also two nulls of a job's failure policy). With the gate WatchList off, also on 1.34, memory serves a streamed list that kube-apiserver answers with 422. No other value differed. It takes plain use (kube-apiserver before 1.34; the manual names no oldest release).

**Cause,** with the lines of e512f444. crates/kube/src/protobuf/to_json.rs (`member`) omits by the newest schema. Nothing in crates/gateway/src/kinds/location.rs (`Conduct`) probes for streamed lists.

**Fix.** None has been tried.

**Test.** `bugs/scripts/older_apiserver_is_answered_otherwise.py`, which is expected to fail.
