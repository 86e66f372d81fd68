# Stranger writes to audit log

Status: fixed.

**Found by** a model tester of rights and guards.

**How it showed.** A client with no certificate asks a standalone cache's HTTP port for `/health?...`, and each request goes into the audit log with its whole URL: 9 MB in 2 s from one Python loop. It takes plain use, with no certificate.

**Cause,** with the lines of e512f444. `/health` is in `HEALTH_PATHS` (crates/net/src/monitoring.rs:25), so strangers get through, but not in `OWN_PATHS` (crates/cache/src/server.rs:32-39), so it is handled as a client's read, and `count_unserved` audits its 404.

**Fix.** No path that is open to a caller with no certificate is counted or audited.

**Test.** `no_path_that_needs_no_certificate_is_audited`, and `bugs/scripts/stranger_writes_to_audit_log.py`.
