# The balancer kept the clients of a full cache that froze

Status: fixed.

**Found by** a model tester.

**How it showed.** A cache was out of connections, and was then frozen. 100 of 100 watchers were still connected 15 s later. With room for connections, all were closed after 2 s.

**Cause.** `haproxy.lua` never judges a connection's first question, which may wait behind a storm of dials. A full cache closed each connection after its first answer, and so did a stopping one.

**Fix.** Both keep a connection that asks `HEAD /livez`. Over the limit, a quarter of the spare descriptors may stay so, for at most 15 s each. The balancer also keeps an answered connection while another still awaits its first answer. Judging first questions with a longer patience was rejected: no patience is safe under overload.

**Test.** `a_full_cache_keeps_the_connection_of_a_balancers_checks` in the cluster tests, and `bugs/scripts/balancer_keeps_frozen_full_cache.py`. The stopping cache has no test.
