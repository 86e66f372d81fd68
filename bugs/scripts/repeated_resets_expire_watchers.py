"""Right: a cache with only the API keeps its watchers while its connections are reset more slowly than it can list.

A small kind changes 20 times a second. A balancer resets the cache's connections every 1.25 s. CONTROL=1 resets them every 4 s.
"""

from api_only import *
from etcdrig import Kv

MAPS = f"{DEFAULT}/configmaps"


class Resetting(Relay):
    def __init__(self, port, choose):
        self.clients = set()
        super().__init__(port, choose)

    def serve(self, client, ports):
        self.clients.add(client)
        super().serve(client, ports)
        self.clients.discard(client)

    def reset(self):
        for client in list(self.clients):
            with contextlib.suppress(OSError):
                client.shutdown(socket.SHUT_RDWR)


def write():
    etcd = Kv(STORE)
    with contextlib.suppress(OSError):
        for number in itertools.count():
            value = {"apiVersion": "v1", "kind": "ConfigMap", "metadata": {"name": "a", "namespace": "default"}, "data": {"n": str(number)}}
            etcd.put("/registry/configmaps/default/a", json.dumps(value))
            time.sleep(0.05)


def check(rig):
    start_cluster(rig)
    balancer = Resetting(BALANCER, lambda: [API])
    threading.Thread(target=write, daemon=True).start()
    start_cache(rig, CACHE, BALANCER)
    watcher = Watcher(rig, CACHE, MAPS, from_memory(rig, CACHE, MAPS)["metadata"]["resourceVersion"])
    need(until(lambda: watcher.events, 20), "the watcher gets no change")
    began = time.monotonic()
    while time.monotonic() < began + 55:
        balancer.reset()
        if until(lambda: watcher.error, 4 if CONTROL else 1.25, 0.01):
            why = [it.partition("why=")[2] for it in log(rig, f"cache-{CACHE}").splitlines() if "cannot go on" in it]
            return [f"after {time.monotonic() - began:.0f} s the watcher got {watcher.error['code']}; the cache says {why}"]
    return []


main(check)
