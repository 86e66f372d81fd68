# After a reload of the balancer, a frozen cache ended the scheduler

Status: fixed.

**Found by** a model tester.

**How it showed.** The scheduler had connected at the second port before a reload. When its cache froze, that connection was never cut, and the scheduler exited after 16 s.

**Cause.** The connection stays in HAProxy's old process, which runs no checks. `haproxy.lua` runs on there, but closed only the first port's connections.

**Fix.** In an old process it also closes the second port's connections to a cache that has been silent for 2 s. It does not wait the 8 s that a lone cache gets at the first port, which would leave a leader too little of its 10.

**Test.** `bugs/scripts/second_port_keeps_frozen_cache_after_reload.py`.
