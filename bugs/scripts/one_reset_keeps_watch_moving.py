"""Right: after one reset of its connections, a cache with only the API soon answers lists from memory again.

A list of the kind takes 5 s on a slow link, its changes come to 2.4 MB a second, and --window-bytes is 4MiB. CONTROL=1 leaves that flag out.
"""

from api_only import *
from etcdrig import Kv

MAPS = f"{DEFAULT}/configmaps"


class Resetting(Relay):
    def __init__(self, port, choose, hold):
        self.clients = set()
        super().__init__(port, choose, hold)

    def serve(self, client, ports):
        self.clients.add(client)
        super().serve(client, ports)
        self.clients.discard(client)

    def reset(self):
        for client in list(self.clients):
            with contextlib.suppress(OSError):
                client.shutdown(socket.SHUT_RDWR)


def stored(namespace, name, size):
    metadata = {"name": name, "namespace": namespace}
    value = {"apiVersion": "v1", "kind": "ConfigMap", "metadata": metadata, "data": {"p": os.urandom(size // 2).hex()}}
    return f"/registry/configmaps/{namespace}/{name}", json.dumps(value)


def write():
    etcd, began = Kv(STORE), time.monotonic()
    with contextlib.suppress(OSError):
        for number in itertools.count():
            etcd.put(*stored("default", "busy", 30_000))
            time.sleep(max(0, began + number / 80 - time.monotonic()))


def check(rig):
    start_cluster(rig)
    etcd = Kv(STORE)
    for batch in range(50):
        etcd.put_all([stored("bulk", f"b{batch}-{it}", 8000) for it in range(100)])
    balancer = Resetting(BALANCER, lambda: [API], lambda: (lambda _: None, lambda data: time.sleep(len(data) / 8e6)))
    start_cache(rig, CACHE, BALANCER, *(() if CONTROL else ("--window-bytes", "4MiB")))
    from_memory(rig, CACHE, MAPS)
    threading.Thread(target=write, daemon=True).start()
    time.sleep(3)
    from_memory(rig, CACHE, MAPS)
    balancer.reset()
    began, forwarded = time.monotonic(), 0
    time.sleep(1)
    while time.monotonic() < began + int(os.environ.get("PATIENCE", "55")):
        if read(rig, CACHE, MAPS).headers["Tidemark-Revision"]:
            print(f"from memory again after {time.monotonic() - began:.0f} s")
            return []
        forwarded += 1
        time.sleep(0.2)
    why = [it.partition("why=")[2] for it in log(rig, f"cache-{CACHE}").splitlines() if "cannot go on" in it]
    return [f"none of {forwarded} lists in the {time.monotonic() - began:.0f} s after one reset came from memory; the cache says {why}"]


main(check)
