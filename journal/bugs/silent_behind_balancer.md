# Behind the balancer, the watchers of a cache that had been unreachable heard nothing more

Status: fixed.

**Found by** a model tester of sick machines.

**How it showed.** One of three caches was cut off for 20 s. All of its 101 watchers then got no event and no error. They sent no pings, as Python's client sends none.

**Cause.** The cache had dropped its side of each connection. `deploy/haproxy.cfg` turned keepalives on for both sides, but timed only the client's. Towards the caches the kernel's two hours applied.

**Fix.** `srvtcpka-idle 5s`, `srvtcpka-intvl 2s` and `srvtcpka-cnt 3`, and `tcp-ut 11s` on each server. The benchmarks make their files from that one. The manual asks the same of other balancers.

| Cut off for good | Before | With keepalives | With `tcp-ut` too |
|---|---|---|---|
| The cache, under a quiet watch | Open after 70 s | Closed after 10 s | 10 s |
| The cache, as the client sends | | Open after 70 s | 12 s |
| The client, until the cache frees its watcher | | 51 s, by settings that were there before | |

**Test.** `deploy::the_balancer_probes_both_sides_of_a_quiet_connection_within_seconds`, and `bugs/scripts/silent_behind_balancer.py`. Only the script covers `tcp-ut`.

**Cost.** One more probe every 5 s on each quiet connection. A cache that takes no byte of an upload for 11 s loses that connection.

**Tried and failed.** `default-server tcp-ut`, in `defaults` or in a backend. HAProxy 2.6.12 accepts it, but `strace` showed that it does not set the option on the servers' connections.

**Since 0.7.0,** a limit on retransmissions [takes the place of `tcp-ut`](balancer_cuts_paused_upload.md).
