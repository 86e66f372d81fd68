# A reload that could not bind an address closed the running balancer

Status: fixed.

**Found by** a model tester.

**How it showed.** The operator added a port at an address that the machine lacked. HAProxy 2.6.12 refused the new file, and the running process then refused every new connection. Open ones went on, so the fleet looked well.

**Cause.** When a bind fails, the master has the old worker pause its listeners. 2.6 cannot pause an abstract socket, and stops for good instead. `haproxy.cfg` had two.

**Fix.** HAProxy talks to itself at two TCP addresses on loopback. [The options](../balancer-internal-sockets.md) are in their own entry.

**Cost.** Two HAProxys whose files were copied by hand, with the same internal addresses, now share those without an error. `tidemark balancer config` gives each its own.

**Test.** `the_balancer_serves_on_after_a_reload_that_cannot_bind_a_port` in the cluster tests, and `bugs/scripts/refused_reload_closes_balancer.py`, which `CHROOT=1` runs in Debian's chroot.
