# Before members of 0.4.0, a new edge does not finish a list of often-written pods without a spec

Status: not fixed. It happens only during the upgrade to 0.5.0, so that release's changelog listed it.

Upgrade the members before the edges, as the runbook says.

**Found by** a model tester of this release's fixes.

**How it showed.** Members of 0.4.0 held 1,000 JSON pods that never had a `spec`, with 50 versions each. An upgraded edge answered their list with 429 for all of the 45 s tried. A later run took 30 s. With 2 versions the list took 0.94 s, and with 5 it took 3.9 s. Reads of another kind at that edge took up to 1.0 s meanwhile. With members of this release it takes 0.04 s.

**Cause.** A member of 0.4.0 does not say whether such a pod replaced one with a node. So the edge walks back through the versions of each, one key at a time, while its stream waits.

**Tried and failed.** No fix was built. Any earlier version may have had a node, so none can be skipped. Reading them side by side would only divide the time. The fix that brought this (fe515cbe) stays, because its bug was a wrong answer.

**Test.** `bugs/scripts/edge_never_lists_specless_pods.py`, with 200 versions of each pod. Without a build of 0.4.0 in `$RELEASED`, a proxy hides the call in which a new member answers that question, so it shows in CI too.

**Since 0.6.0,** [no process of a release before 0.5.0 may run beside the others](../one-protocol.md). So the script and the tests that needed one are deleted.
