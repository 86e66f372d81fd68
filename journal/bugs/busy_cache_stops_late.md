# A cache under steady writes took a minute to stop

Status: fixed.

**Found by** a model tester of connections and limits.

**How it showed.** Eight clients wrote in a loop, straight at a cache in front of kube-apiserver, and each write took 0.3 s. After SIGTERM the cache took about 1,500 further writes and exited after 63 s, in 2 of 2 runs. A build from before a716c132 took 3.3 s. With writes of 22 s it exited after 73 s and cut 4 that were under way, in 2 of 2 runs, where the earlier build cut none. The manual gives such requests 65 s. A lone cache behind `deploy/haproxy.cfg` also took 63 s, in one run.

**Cause.** `finish_with_port_open` (crates/net/src/steering.rs:193) sends away only the connections that are open at that moment. Their clients dial again, and each new request joins those that the cache waits for. So the wait ends only when none is under way, or after its 60 s. The shutdown shares that deadline, which leaves nothing of it for the last requests.

**Fix.** While the port stays open for its last requests, a new connection gets only health checks, and 429 for all else.

**Test.** `a_port_that_stays_open_for_its_last_requests_takes_only_health_checks` in `crates/net/tests/slow_reader_at_shutdown.rs`, and the script.

**Cost.** Such a client gets 429 where 0.6.0 refused its dial.
