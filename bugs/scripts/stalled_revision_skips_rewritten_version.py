"""Right: "A watch delivers every later change once and in order, or fails as too old" (docs/guarantees.md), also with only the API.

A program changes two widgets in one transaction at etcd. kube-apiserver takes in the first, and its conversion webhook stalls at the second.
Meanwhile a cache's watch opens, and etcd has no other write until the cache has listed that revision. Then the second widget changes again, and the
webhook goes on. A watcher at the cache must get both of its versions, or 410 before the later one. CONTROL=1 has no stall.
"""

import base64

from api_only import *
from etcdrig import Kv

WIDGETS = "/apis/shop.example/v2/namespaces/default/widgets"


class Cluster:
    def __init__(self, rig):
        self.rig, self.converts, self.is_open, self.links = rig, threading.Event(), threading.Event(), []
        self.is_open.set()
        start_cluster(rig, "--feature-gates=APIServerIdentity=false")  # Its lease would be another write.
        rig.mock(self.convert)
        rig.define("Widget", {})
        definition = f"{DEFINITIONS}/widgets.shop.example"
        [first] = rig.call(API, definition).json()["spec"]["versions"]
        client = {"url": f"https://127.0.0.1:{MOCK}/", "caBundle": base64.b64encode((rig.dir / "ca.crt").read_bytes()).decode()}
        conversion = {"strategy": "Webhook", "webhook": {"conversionReviewVersions": ["v1"], "clientConfig": client}}
        versions = [first, first | {"name": "v2", "storage": False}]
        rig.write(definition, {"spec": {"versions": versions, "conversion": conversion}}, "PATCH")
        self.etcd = Kv(STORE)
        self.etcd.put(*stored("a", 0))
        need(until(lambda: b"ADDED" in rig.call(API, f"{WIDGETS}?watch=1&resourceVersion=0&timeoutSeconds=1").body, 30), "no watch cache")
        links = self.links

        class Balancer(Relay):
            def serve(self, client, ports):
                links.append(client)
                super().serve(client, ports)

        Balancer(BALANCER, lambda: [API] * self.is_open.is_set())

    def convert(self, _method, _path, body):
        review = json.loads(body)
        request = review.pop("request")
        if not CONTROL and "b=1" in map(brief, request["objects"]):
            self.converts.wait()
        objects = [it | {"apiVersion": request["desiredAPIVersion"]} for it in request["objects"]]
        review["response"] = {"uid": request["uid"], "result": {"status": "Success"}, "convertedObjects": objects}
        return 200, json.dumps(review).encode()

    def list_and_watch(self):
        listed = from_memory(self.rig, CACHE, f"{WIDGETS}?resourceVersion=0")
        path = f"{WIDGETS}?watch=1&resourceVersion={listed['metadata']['resourceVersion']}"
        self.seen, self.watch = list(map(brief, listed["items"])), send(connect(self.rig, CACHE), path, headers=READER)
        need(self.watch.headers["Tidemark-Revision"], "the watch does not come from memory")

    def see_any_of(self, *wanted):
        while not {*wanted, "410"} & set(self.seen):
            event = json.loads(self.watch.readline())
            self.seen.append(str(event["object"]["code"]) if event["type"] == "ERROR" else brief(event["object"]))

    def cut_off(self):
        self.is_open.clear()
        for link in self.links:
            with contextlib.suppress(OSError):
                link.shutdown(socket.SHUT_RDWR)

    def write_both(self):
        self.etcd.put_all([stored("a", 1), stored("b", 1)])
        need(until(lambda: "a=1" in map(brief, self.rig.call(API, f"{WIDGETS}?resourceVersion=0").json()["items"]), 20), "no change")

    def faults(self, open_watch):
        self.converts.clear()
        for name in "ab":
            self.etcd.put(*stored(name, 0))
        self.rig.call(API, WIDGETS)  # This waits for the watch cache.
        cache = start_cache(self.rig, CACHE, BALANCER)
        open_watch(self)
        self.see_any_of("a=1")
        time.sleep(5)
        self.etcd.put(*stored("b", 2))
        self.converts.set()
        self.see_any_of("b=2")
        self.rig.kill(cache)
        outcome = f"{open_watch.__name__}: a watcher saw {self.seen}"
        print(f"  {outcome}")
        return [f"{outcome}, without b=1"] * ("b=2" in self.seen and "b=1" not in self.seen)


def stored(name, number):
    metadata = {"name": name, "namespace": "default", "generation": 1, "labels": {"n": str(number)}}
    return f"/registry/shop.example/widgets/default/{name}", json.dumps(
        {"apiVersion": "shop.example/v1", "kind": "Widget", "metadata": metadata}
    )


def brief(item):
    return f"{item['metadata']['name']}={item['metadata']['labels']['n']}"


def moved_before_first_change(cluster):
    cluster.list_and_watch()
    cluster.cut_off()
    cluster.write_both()
    cluster.is_open.set()


def moved_after_first_change(cluster):
    cluster.list_and_watch()
    cluster.write_both()
    cluster.see_any_of("a=1")
    cluster.cut_off()
    cluster.is_open.set()


def first_watch(cluster):
    cluster.write_both()
    cluster.list_and_watch()


def check(rig):
    cluster = Cluster(rig)
    return [fault for case in (moved_before_first_change, moved_after_first_change, first_watch) for fault in cluster.faults(case)]


main(check)
