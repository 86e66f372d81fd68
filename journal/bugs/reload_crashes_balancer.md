# A reload by `haproxy -sf` aborts the old balancer

Status: open.

**Found by** a model tester.

**How it showed.** HAProxy 2.6.12 ran the shipped configuration with no master process, and a second one took over by `-sf`, without `-x`. The old one aborted at an assertion in `pause_listener`, and its clients lost their watches.
A reload through the master process, as by `systemctl reload haproxy`, cuts nobody. 0.7.0's configuration does the same.

**Cause.** Not traced. The likely one is the configuration's abstract sockets, which the old process is asked to pause when the new one cannot bind them.

**Test.** `bugs/scripts/reload_crashes_balancer.py`, which is expected to fail.
