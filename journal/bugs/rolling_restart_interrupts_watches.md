# A rolling restart interrupted watches for over a second

Status: fixed.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** In a rolling restart of three caches behind the shipped HAProxy, about 90 to 110 of 1,000 nodes' kube-proxy watches are away for 1 to 2.6 s; the kubelets' for 0.13 s at most. It takes an operator's documented step.

**Cause,** with the lines of e512f444. The journal's guess fits: two restarted caches had each closed 17 dials as spare (`tidemark_connections_spare_total`), and none in the control. crates/net/src/dials/burst.rs:236 closes an address's dials once requests equal them, and a drained kubelet makes requests with no dial.

**Fix.** A cache closes no dial while a peer is handing its clients over, nor for 5 s afterwards. It still makes the likely handshakes first.

**Test.** `in_a_handover_requests_without_a_dial_cost_no_other_program_its_dials` in `crates/net/src/dials/tests.rs`, which also shows the fault without the rule, and the script.

**Cost.** In a rolling restart the other caches make every handshake, about 25 for each node instead of 3.
