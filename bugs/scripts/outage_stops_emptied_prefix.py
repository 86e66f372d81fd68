"""Right: a cache that lags until the store has compacted what it needs "starts over" (docs/guarantees.md), and then serves again.

A tenant deletes its last object, and its cache lists none. The cache is then cut off from etcd, while the other tenant writes and etcd is
compacted. Nothing restarts, and nothing is restored. The cache must list and take a new object again. With CONTROL=1 etcd is not compacted.
"""

import http.client
import json
import time

from etcdrig import BASE, ETCDS, FULL, FULL2, Kv, etcd, get, main, names, need, pod, until, url
from operator_rig import CONTROL
from switched_relay import Relay

LINK = BASE + 3
PODS = "/tenants/blue/api/v1/pods"


def create(name):
    connection = http.client.HTTPConnection("127.0.0.1", FULL, timeout=20)
    body = {"apiVersion": "v1", "kind": "Pod", "metadata": {"name": name}}
    connection.request("POST", "/tenants/blue/api/v1/namespaces/d/pods", json.dumps(body), {"Content-Type": "application/json"})
    return connection.getresponse().status


def check(rig):
    etcd(rig)
    kv, link = Kv(ETCDS[0]), Relay(LINK, ETCDS[0])
    kv.put("/registry/pods/d/other", pod("other"))
    rig.cache(FULL2)
    kv.put("/blue/pods/d/job", pod("job"))
    rig.spawn(FULL, "cache", "--upstream", url(LINK), "--prefix", "/blue/", "--tenant", "/blue/")
    rig.ready(FULL)
    need(create("second") == 201, "the cache takes no object")
    kv.call("KV/DeleteRange", f1="/blue/pods/", f2="/blue/pods0")
    need(names(FULL, PODS) == [], "the cache does not list the emptied prefix")

    link.cut()
    for _ in range(10):
        revision = kv.put("/registry/pods/d/other", pod("other"))
        time.sleep(0.3)
    need(CONTROL or kv.call("KV/Compact", f1=revision), "etcd was not compacted")
    link.heal()
    if until(lambda: names(FULL, PODS) == [], 20, 0.5):
        need(create("next") == 201, "the cache lists, but takes no object")
        return []
    listed, (ready, why) = get(FULL, PODS)[0], get(FULL, "/readyz")
    return [f"20 s after the link's return, a list gets {listed}, a create {create('next')}, and /readyz {ready} {why!r}"]


main(check)
