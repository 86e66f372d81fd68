# A program on the balancer's machine can still choose its address in the audit log

Status: open.

**Found by** a model tester of [the earlier fix](any_caller_names_its_audit_address.md).

**How it showed.** The cache named its balancer in `--proxy-protocol-from`. A caller at 127.1.0.2 dialled the balancer's first internal address, with a PROXY header for 127.1.0.1. Its read of secrets was logged exactly as one by 127.1.0.1. 0.8.0 allows the same through its abstract socket.

**Cause.** `bind ... accept-proxy` in `deploy/haproxy.cfg` believes every local program, and HAProxy passes that address on.

**Fix.** None was tried. Closing the internal address would not be enough, since such a program can also dial a cache from the balancer's address. So the flag trusts every program on that machine, including pods with the host's network.

**Test.** `bugs/scripts/local_client_names_its_audit_address.py`.
