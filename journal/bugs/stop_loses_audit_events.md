# A stop lost the audit events of the lists that it cut off

Status: fixed.

**Found by** a model tester of servers under rude clients.

**How it showed.** Lists that are cut off at the end of the drain have been answered with 200 and partly delivered, but most leave no audit event: up to 296 of 300 were missing after a clean exit, and nothing says so. It takes an operator's documented step (SIGTERM) while lists are still being read.

**Cause,** with the lines of e512f444. A list's only event is written when it is dropped (crates/gateway/src/audit.rs, `Drop for Audited`). crates/net/src/server.rs:96 and 137 only tell the remaining connections to abort, and return at once. crates/cache/src/server.rs:172 then flushes the log and the process ends, racing those tasks.

**The same mistake elsewhere.** In front of kube-apiserver the same `serve` and `finish` are used, and the ends of watches that are cut off go the same way (by reading).

**Fix.** The log counts the requests whose last event is still to come, and its final flush waits for them, in every mode.

**Test.** `a_flush_includes_the_requests_that_are_still_being_cut_off`, and `bugs/scripts/stop_loses_audit_events.py`.

**Cost.** A stop takes up to 2 s longer.
