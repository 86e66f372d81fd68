"""Right: with only the API, a small consistent list takes under 1 s on a quiet resource, and a first read 4 s "if etcd idles" (docs/managed-kubernetes.md).

A config map is etcd's last write. A balancer drops the cache's connections, and accepts new ones at once. Lists must soon come from memory again.
It tries up to 6 times. CONTROL=1 writes a secret after the config map, so that the last change is not the kind's own.
"""

from api_only import *

MAPS = f"{DEFAULT}/configmaps"


def check(rig):
    start_cluster(rig, *["--feature-gates=APIServerIdentity=false"] * (not os.environ.get("IDENTITY")))  # Its lease would be another write.
    links = []

    class Balancer(Relay):
        def serve(self, client, ports):
            links.append(client)
            super().serve(client, ports)

    def timed_list():
        began, answer = time.monotonic(), read(rig, CACHE, MAPS)
        return round(time.monotonic() - began, 1), "memory" if answer.headers["Tidemark-Revision"] else f"forwarded, {answer.status}"

    Balancer(BALANCER, lambda: [API])
    start_cache(rig, CACHE, BALANCER)
    from_memory(rig, CACHE, MAPS)
    for number in range(6):
        rig.write(MAPS, {"metadata": {"name": f"m{number}"}})
        if CONTROL:
            rig.write(f"{DEFAULT}/secrets", {"metadata": {"name": f"s{number}"}})
        from_memory(rig, CACHE, MAPS)
        time.sleep(2)
        for link in links[:]:
            with contextlib.suppress(OSError):
                link.shutdown(socket.SHUT_RDWR)
        before, lists = rig.lists_served("configmaps"), [timed_list() for _ in range(4)]
        print(f"  {lists}; kube-apiserver served {rig.lists_served('configmaps') - before} lists", flush=True)
        if all(source != "memory" for _, source in lists):
            rig.write(f"{DEFAULT}/secrets", {"metadata": {"name": "last"}})
            return [f"lists after one lost connection: {lists}; after another write: {timed_list()}"]
    return []


main(check)
