# The shipped balancer cut a session whose command was slow to read

Status: fixed.

**Found by** a model tester of the files in `deploy/`.

**How it showed.** The session is cut after 11 s, and the command gets only the start of its input (5 of 128 MiB). No process or link has a fault. It takes plain use (`kubectl exec -i`, `cp` or `port-forward` through the shipped HAProxy, to a command that stops reading for 11 s).

**Cause,** with the lines of e512f444. deploy/haproxy.cfg:68-78, `tcp-ut 11s`. The file takes TCP_USER_TIMEOUT for a limit on unacknowledged data, but Linux also applies it to a zero window whose probes are answered. crates/net/src/socket.rs (`peer_is_silent`) says so, and avoids it for that reason.

**The same mistake elsewhere.** deploy/kubernetes/haproxy-control-plane.cfg:18-27, the administrators' port 6444 (seen once, the same). docs/deployment.md asks the same of other balancers.

**Fix.** `tcp-ut` is gone from both files. `deploy/haproxy-sysctl.conf` sets `tcp_retries2` instead, which limits only retransmissions and unanswered probes. [Dead caches](silent_behind_balancer.md) are still found.

**Test.** The script, which `.ci/run` runs together with `silent_behind_balancer`.

**Cost.** One more file to install, which applies to the balancer's whole machine. A request to a cache that has just died fails after 25 s, where it took 11.

**Tried and failed.** Only by reasoning: cutting the sessions of a server that is marked down. A server has one check, and that one must react within half a second to a cache that is only unready.
