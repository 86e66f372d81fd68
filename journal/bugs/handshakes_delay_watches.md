# A flood of TLS handshakes delayed open watches by seconds

Status: fixed.

**Found by** a model tester of overload.

**How it showed.** 6,000 clients made handshakes in a loop at a cache with one thread and an RSA key. The p99 of its open watches' events was 2.3 to 7.5 s.

**Cause.** Handshakes ran on the threads that serve watches. They took turns, but one that had waited for a second went out of turn. In a lasting flood that was all of them, so an event waited behind thousands.

**Fix.** Handshakes run on threads of their own, which give way to the others, and [no deadline adds work](../spare-dials.md). A dial whose client hangs up leaves the queue at once.

**Test.** `bugs/scripts/handshakes_delay_watches.py` now gives 9 and 11 ms. `handshakes::a_flood_of_hellos_costs_the_serving_thread_little` in `net` checks the threads.

**Cost.** A TLS connection changes threads twice. On a machine that other programs keep busy, handshakes get a third as much of a core as they do.

**Tried and failed.** Nothing.
