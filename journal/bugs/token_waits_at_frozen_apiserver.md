# Behind a balancer, a request with a token waited for ever at a frozen kube-apiserver

Status: fixed.

**Found by** the model that [first handled frozen servers](../asking-as-the-caller.md), which left it as a limit.

**How it showed.** One of two kube-apiservers behind a balancer froze. A read with a token had no answer after 30 s, although the other was healthy.

**Cause.** Callers whom the cache has not authenticated cannot share a connection, so they used HTTP/1.1. That has no pings, and the checks of the balancer's address reached the healthy process.

**Fix.** Their connections speak HTTP/2, still with one request at a time, so a lost ping ends them after 15 s. Upgrades and odd heads need HTTP/1.1. They always dial anew, which a frozen process fails within 5 s, and they wait 70 s at most for their answer to begin.

**Test.** `a_read_with_a_token_leaves_a_frozen_process_behind_a_balancer` in `crates/gateway` failed without the fix. No test waits out the 70 s. The script is `bugs/scripts/token_waits_at_frozen_apiserver.py`.

**Cost.** kube-apiserver closes an HTTP/2 connection after an anonymous request or a bad token, so each of those costs a resumed handshake. An open tunnel, as of `kubectl exec`, still depends on its client's own pings. That breaks no promise: the cache only relays its bytes, so the client sees what it would see at the frozen process itself.

**Tried and failed.** Pings alone failed `a_read_with_a_token_leaves_a_frozen_server`, whose server answers pings and nothing else. So 15 s of failed checks still end these requests too.
