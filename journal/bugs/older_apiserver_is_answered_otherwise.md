# Older apiserver is answered otherwise

Status: fixed.

**Found by** a model tester of the connectors to Kubernetes.

**How it showed.** JSON from memory lacks `creationTimestamp: null` in templates (9 of 27 kinds on 1.30 and 1.33; on 1.30 also two nulls of a job's failure policy). With the gate WatchList off, also on 1.34, memory serves a streamed list that kube-apiserver answers with 422. No other value differed. It takes plain use (kube-apiserver before 1.34; the manual names no oldest release).

**Cause,** with the lines of e512f444. crates/kube/src/protobuf/to_json.rs (`member`) omits by the newest schema. Nothing in crates/gateway/src/kinds/location.rs (`Conduct`) probes for streamed lists.

**Fix.** JSON has those nulls in the releases that have them. The cache also asks whether kube-apiserver takes `sendInitialEvents`, and otherwise forwards such watches.

**Test.** `a_template_has_null_for_its_time_of_creation_before_1_34` in `crates/kube`, `a_streamed_list_is_left_to_a_kube_apiserver_that_refuses_those` in `crates/gateway`, and `bugs/scripts/older_apiserver_is_answered_otherwise.py`.

**Cost.** Before 1.34, objects with a template take memory twice. Without the gate, clients fall back to plain lists, as they do at kube-apiserver.
