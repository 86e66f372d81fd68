"""Right: a forwarded watch has kube-apiserver's guarantees (docs/guarantees.md), and outlasts a short loss of etcd as one from memory does.

Only the cache loses etcd, for 8 s, while a config map keeps changing. `kubectl get -w`, whose tables are forwarded, must go on.
CONTROL=1 cuts nothing.
"""

from rig import *
from switched_relay import Relay

MAPS = f"{DEFAULT}/configmaps"


def check(rig):
    rig.start_etcd()
    rig.start_api()
    rig.grant_cache_rights()
    relay = Relay(SPARE, STORE)
    argv = rig.cache_argv(rig.kubeconfig(API, "tidemark"))
    cache = rig.spawn("cache", *(f"http://127.0.0.1:{SPARE}" if it == STORE_URL else it for it in argv))
    rig.wait_ready("cache", cache, lambda: rig.call(CACHE, "/readyz"))
    rig.write(MAPS, {"metadata": {"name": "busy"}})
    rig.settle(MAPS)
    ways = {"forwarded": (CACHE, []), "memory": (CACHE, ["-oname"]), "direct": (API, [])}
    watches = {
        name: rig.spawn(name, *rig.kubectl_argv(rig.kubeconfig(port)), "get", "configmaps", "-w", *flags)
        for name, (port, flags) in ways.items()
    }
    need(until(lambda: all("busy" in (rig.dir / f"{it}.log").read_text() for it in ways), 30), "kubectl printed no list")
    time.sleep(2)
    if os.environ.get("CONTROL") != "1":
        relay.cut()
    for number in range(50):
        if number == 40:
            relay.heal()
        rig.write(f"{MAPS}/busy", {"metadata": {"labels": {"n": str(number)}}}, "PATCH")
        time.sleep(0.2)
    need(watches["direct"].poll() is None and watches["memory"].poll() is None, "a watch that is not forwarded has ended")
    code = watches["forwarded"].poll()
    return [f"the forwarded `kubectl get -w` exited with {code}; those from memory and at kube-apiserver go on"] * (code is not None)


main(check)
