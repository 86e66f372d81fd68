# With a TCP balancer as its upstream, a cache failed locks and large reads

Status: fixed.

**Found by** a model tester of [the fix for writes behind a balancer](balanced_caches_refuse_writes.md), which left it. 0.4.0 does not have it.

**How it showed.** HAProxy stood in front of two healthy caches, and led every new connection to the one that did not get the probes. Lock, and ranges outside the prefix, failed after 10 s. A put took 0.5 to 0.7 s.

**Cause.** A call named the run that answered the probes, and every other server refused it. The cache could only dial again, or take the connection for probes, which such calls must not hold up.

**Fix.** After that refusal the cache checks the server by [the usual rule](../trust.md). It greets the server, probes the trusted one, and then probes the server. If both runs have lasted, and identity, revision and members agree, the call goes out again on the same connection and names the new run.
Every call also names the runs at that address which have passed this check or a probe in the last 0.5 s. Then the check is due again, because no other probe would notice that this server is cut off.
Dialling anew remains for a server that fails the check, such as a stray.

**Test.** `balancers::every_kind_of_call_is_passed_on_to_another_healthy_cache` and `a_write_is_taken_by_a_cache_that_answered_an_earlier_probe` failed without the fix. The script is `bugs/scripts/balancer_fails_locks_and_ranges.py`, in which each call now takes 0.1 s at most.

**Cost.** A refused call takes four more round trips, or five if etcd is the store. If the server answers no probe, as while it starts or is cut off, the call waits 1 s before it dials again.
While a balancer leads every new connection to such a server or to a stray, locks and large reads still fail after 10 s, since they can reach no server that may take them.

**Tried and failed.** Naming only one run in a call. Behind an HTTP/2 proxy that deals calls out to two caches, a lone client's calls then took up to 10 s, and some failed. New connections needed [one more fix](dealing_proxy_fails_passed_on_watches.md) there.
