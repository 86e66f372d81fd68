"""While etcd takes writes, a streamed list through a cache ends with a bookmark at etcd's revision or later, or is refused.

One control-plane node, with its cache and its kube-apiserver, is cut off from etcd and the other nodes. Clients still reach it. etcd is
healthy, and another kube-apiserver confirms a deletion and a creation. Then a client asks the cache for a streamed list, as kube-rs does
(resourceVersion=0) and as client-go does when it lists again (its last revision).
CONTROL=1 cuts off only the cache.
"""

import json, os, socket, threading, time
from rig import API, BASE, CACHE, DEFAULT, SPARE, STORE, STORE_URL, Rig, main, need

MAPS = f"{DEFAULT}/configmaps"
STREAMED = "watch=1&timeoutSeconds=3&sendInitialEvents=true&allowWatchBookmarks=true&resourceVersionMatch=NotOlderThan"


def link(port: int) -> tuple[str, threading.Event]:
    """A way to etcd, which carries bytes while the event is set."""
    server, is_up = socket.create_server(("127.0.0.1", port)), threading.Event()

    def pump(source: socket.socket, sink: socket.socket) -> None:
        try:
            while data := source.recv(1 << 16):
                is_up.wait()
                sink.sendall(data)
        except OSError:
            pass

    def accept() -> None:
        while True:
            ends = server.accept()[0], socket.create_connection(("127.0.0.1", STORE))
            for pair in ends, ends[::-1]:
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=pump, args=pair, daemon=True).start()

    is_up.set()
    threading.Thread(target=accept, daemon=True).start()
    return f"http://127.0.0.1:{port}", is_up


def partition(rig: Rig) -> list[str]:
    def start(name: str, port: int, argv: list[object], etcd: str) -> None:
        process = rig.spawn(name, *[etcd if word == STORE_URL else word for word in argv])
        rig.wait_ready(name, process, lambda: rig.call(port, "/readyz"))

    rig.start_etcd()
    (api_url, api_link), (cache_url, cache_link) = link(BASE + 10), link(BASE + 11)
    start("api", API, rig.api_argv(API), api_url)
    start("other", SPARE, rig.api_argv(SPARE), STORE_URL)
    rig.grant_cache_rights()
    start("cache", CACHE, rig.cache_argv(rig.kubeconfig(API, "tidemark")), cache_url)
    last = rig.write(MAPS, {"metadata": {"name": "deleted"}})["metadata"]["resourceVersion"]
    rig.settle(MAPS)

    cache_link.clear()
    if os.environ.get("CONTROL") != "1":
        api_link.clear()
    need(rig.call(SPARE, f"{MAPS}/deleted", "DELETE").status == 200, "the deletion failed")
    written = int(rig.call(SPARE, MAPS, "POST", {"metadata": {"name": "created"}}).json()["metadata"]["resourceVersion"])
    began, faults = time.monotonic(), {}
    time.sleep(5)
    while time.monotonic() - began < 15 and len(faults) < 2:
        for revision in {"0", last} - set(faults):
            answer = rig.call(CACHE, f"{MAPS}?{STREAMED}&resourceVersion={revision}")
            objects = [json.loads(line)["object"].get("metadata", {}) for line in answer.body.splitlines() if answer.status == 200]
            ends = [int(it["resourceVersion"]) for it in objects if "k8s.io/initial-events-end" in it.get("annotations", {})]
            if ends and ends[0] < written:
                names = [it["name"] for it in objects if "name" in it]
                faults[revision] = (
                    f"resourceVersion={revision} gave {names} and a closing bookmark at {ends[0]}, over 5 s after the write at {written}"
                )
        time.sleep(0.5)
    return list(faults.values())


main(partition)
