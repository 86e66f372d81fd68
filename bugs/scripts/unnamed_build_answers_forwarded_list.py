"""Right: "During an upgrade, or a change of feature gates, clients may hold objects of either form. [...] Informers relist once if any
object of their resource differs" (docs/kubernetes-operations.md), and so end with what a list gives.

A canary kube-apiserver has a gate that gives stateful sets a new default, and no cache follows a kind there. It answers one informer's forwarded
list, and is taken back. The informer resumes at a cache that follows the old kube-apiserver, and must get 410.
  canary-ends:        the list goes through a second cache, which names only the canary. The canary is killed as soon as it has answered.
  cache-ends:         the same, but that cache is killed.
  shared-token:       there is one cache, and both kube-apiservers are behind one address. The informer has a token.
  shared-certificate: the same with a certificate. Its list takes a new connection, since 90 watches of events have filled the first.
CONTROL=1 waits 3 s before the kill, and has the shared address lead only to the old kube-apiserver.
"""

from canary import *
from switched_relay import Relay


def canary_ends(rig, kills_cache=False):
    canary = start_with_canary(rig)
    second = start_second_cache(rig)
    listed = rig.call(SECOND_CACHE, FORWARDED_LIST)
    time.sleep(3 * CONTROL)
    rig.kill(*[second] * kills_cache, canary)
    return judge(rig, listed)


def cache_ends(rig):
    return canary_ends(rig, kills_cache=True)


def shared_token(rig, has_token=True):
    with open(rig.dir / "tokens", "a") as tokens:
        tokens.write("token-of-informer,informer,2,system:masters\n")
    # A relay outlives its case, so it stays clear of the 20 ports that the next rig wants free.
    port = BASE + 20 + has_token
    balancer = Relay(port, API)
    canary = start_with_canary(rig, port)
    balancer.to = API if CONTROL else CANARY
    if has_token:
        conn = http.client.HTTPSConnection("127.0.0.1", CACHE, context=ssl.create_default_context(cafile=rig.dir / "ca.crt"))
        listed = ask(conn, FORWARDED_LIST, headers=[("Authorization", "Bearer token-of-informer")])
    else:
        watches = [send(rig.connect(CACHE), f"{DEFAULT}/events?watch=1") for _ in range(90)]
        need(all(it.status == 200 for it in watches), "a watch of events was refused")
        listed = rig.call(CACHE, FORWARDED_LIST)
    balancer.to = API
    time.sleep(3)
    rig.kill(canary)
    return judge(rig, listed)


def shared_certificate(rig):
    return shared_token(rig, has_token=False)


main(canary_ends, cache_ends, shared_token, shared_certificate)
