# Proxy makes client write twice

Status: open.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** 10 of 10 puts by etcdctl took effect twice. It takes HAProxy in `mode http`, and one broken connection.

**Cause,** with the lines of e512f444. The server sends nothing before it applies a write, so HAProxy resets with REFUSED_STREAM, and gRPC repeats.

**Fix.** None has been tried.

**Test.** `bugs/scripts/proxy_makes_client_write_twice.py`, which is expected to fail.
