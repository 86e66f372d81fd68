# A caller at the second port could choose its address in the audit log

Status: fixed.

**Found by** a model tester.

**How it showed.** A read with `X-Forwarded-For: A` through port 6444 was logged exactly as a read by A through the first port. Without the header, the caller had no address in the log.

**Cause.** `haproxy-control-plane.cfg` sent no PROXY header, so the address before the balancer's was the caller's own word.

**Fix.** It sends one to the caches.

**Test.** `bugs/scripts/second_port_logs_forged_source.py`.
