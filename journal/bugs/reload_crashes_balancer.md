# A reload by `haproxy -sf` aborted the old balancer

Status: fixed.

**Found by** a model tester.

**How it showed.** HAProxy 2.6.12 ran the shipped configuration with no master process, and a second one took over by `-sf`, without `-x`. The old one aborted at an assertion in `pause_listener`, and its clients lost their watches. 0.7.0's configuration does the same.

**Cause.** The new process could not bind the configuration's abstract sockets, so it asked the old one to pause them, [which 2.6 cannot](refused_reload_closes_balancer.md).

**Fix.** The file has [no abstract sockets](../balancer-internal-sockets.md) any more.

**Test.** `bugs/scripts/reload_crashes_balancer.py`.
