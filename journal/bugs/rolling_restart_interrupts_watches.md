# Rolling restart interrupts watches

Status: open.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** In a rolling restart of three caches behind the shipped HAProxy, about 90 to 110 of 1,000 nodes' kube-proxy watches are away for 1 to 2.6 s; the kubelets' for 0.13 s at most. It takes an operator's documented step.

**Cause,** with the lines of e512f444. The journal's guess fits: two restarted caches had each closed 17 dials as spare (`tidemark_connections_spare_total`), and none in the control. crates/net/src/dials/burst.rs:236 closes an address's dials once requests equal them, and a drained kubelet makes requests with no dial.

**Fix.** None has been tried.

**Test.** `bugs/scripts/rolling_restart_interrupts_watches.py`, which is expected to fail.
