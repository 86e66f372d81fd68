"""Right: a cache answers what kube-apiserver answers, or refuses; it does not hang.

Events are in an etcd of their own, which is down. kube-apiserver serves everything else. The cache restarts. A caller with a certificate lists config maps.
CONTROL=1 leaves the events' etcd running.
"""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
MAPS = f"{DEFAULT}/configmaps"


def check(rig):
    client, peer = f"http://127.0.0.1:{BASE + 11}", f"http://127.0.0.1:{BASE + 12}"
    urls = [
        "--listen-client-urls",
        client,
        "--advertise-client-urls",
        client,
        "--listen-peer-urls",
        peer,
        "--initial-advertise-peer-urls",
        peer,
    ]
    events = rig.spawn("events", TOOLS / "bin/etcd", "--data-dir", "events", *urls, "--initial-cluster", f"default={peer}")
    rig.start(f"--etcd-servers-overrides=/events#{client}")
    rig.kill(*[events] * (not CONTROL))
    time.sleep(6)
    need(rig.call(CACHE, MAPS).status == 200, "the cache fails before its restart")
    rig.kill(rig.cache)
    rig.spawn("cache", *rig.cache_argv(rig.kubeconfig(API, "tidemark")))
    time.sleep(15)
    faults = []
    for method, body in (("GET", None), ("POST", {"metadata": {"generateName": "a"}})):
        need(rig.call(API, MAPS, method, body).status in (200, 201), "kube-apiserver fails too")
        began, answer = time.monotonic(), rig.call(CACHE, MAPS, method, body)
        if answer.status not in (200, 201):
            faults.append(f"{method} gave {answer.status} after {time.monotonic() - began:.0f} s: {answer.body[:300]!r}")
    return faults


main(check)
