# Clients that left a cache with a bad link were sent back to it

Status: fixed.

**Found by** `bugs/scripts/sick_cache_keeps_clients.py`, whose case `loss` failed in 3 of 45 runs of five builds. All three were of one build, and we found no cause in it.

**How it showed.** Ten seconds into a loss of 20%, the agents' events were still 2 to 6 s late at p99. Moved agents had taken up to 6 s to connect again.

**Cause.** The cache moved its clients 0.6 s after lowering its weight. But the balancer asks for that weight over the same link, and may not have heard by then. We inferred this from the agents' pauses, and did not record HAProxy's weights.

**Fix.** On a bad link, the cache waits until it has been asked three times, or for 2.5 s.

**Test.** `shedder::a_cache_on_a_bad_link_moves_nobody_until_its_balancer_has_asked_a_few_times`. The script then passed 20 times of 20. That is too few to prove that so rare a failure is gone.
