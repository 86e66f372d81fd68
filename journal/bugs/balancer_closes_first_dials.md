# The balancer closed the first dials of an outage

Status: fixed.

**Found by** the model that wrote [the balancer's queue](../balancer.md), in its own trial. A later one wrote the script.

**How it showed.** All caches were killed, and 200 nodes dialled at once. `deploy/haproxy.cfg` closed 28 of 600 dials in three such outages, and held the rest.

**Cause.** Until HAProxy had noticed the outage, dials went to the backend `ready`. They used up its three retries at once, or found no server left. A connection cannot move to the backend that holds it.

**Fix.** `ready` has enough retries for one dial to mark every cache down, and then a backup server. That is HAProxy itself, which takes the connection again into `starting`.

**Test.** `deploy::the_balancer_holds_a_dial_that_comes_before_it_has_noticed_an_outage` failed without the fix. The script is `bugs/scripts/balancer_closes_first_dials.py`, which needs HAProxy and ran with 2.6.12. No dial is closed now, also with 1, 2 or 8 nodes, or with the proxy protocol. The held ones are answered as soon as before.

**Cost.** Those few connections pass through HAProxy twice for as long as they last. The file names each cache in one more line.

**Tried and failed.** Nothing.
