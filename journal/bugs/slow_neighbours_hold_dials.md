# An idle cache held dials for 5 s while their neighbours were slow

Status: fixed. No release had it.

**Found by** a model tester of overload.

**How it showed.** Ten addresses each had one stalled handshake. Every other dial of those addresses then waited 4.5 to 4.8 s, where 0.7.0 took 0.1. On links of 400 ms, most leaders missed their first attempt to renew.

**Cause.** Ten addresses with a handshake under way counted as a storm, and each handshake could then keep its neighbours waiting for 5 s. That was meant for a starved balancer, but slow links look the same.

**Fix.** The rule is gone. A cache is that patient only while its own backlog is over a second.

**Test.** `bugs/scripts/slow_neighbours_hold_dials.py`, and `at_an_idle_server_no_dial_waits_for_slow_neighbours` in `net`.

**Cost.** A balancer that passes on fewer than 256 dials a second gets a handshake for each, as in 0.7.0.
