"""A watch of a deleted CRD ends only after the last deletion, or with an error. It never ends cleanly before them.

The objects have finalizers, so each is modified before it is deleted. Nobody can resume a kind that is gone, so an informer
that misses the deletions keeps the objects for good. CONTROL=1 leaves the pause or the freeze out.
"""

import collections
import json
import os
import signal
import threading
import time

from rig import API, BASE, BROKEN, CACHE, ask, main, need, send, until

IS_CONTROL, OTHER_API = os.environ.get("CONTROL") == "1", BASE + 10
DEFINITION = "/apis/apiextensions.k8s.io/v1/customresourcedefinitions/widgets.shop.example"


def fill(rig, count, size):
    path, conn = rig.define("Widget", {"text": {"type": "string"}}), rig.connect(API)
    for number in range(count):
        metadata = {"name": f"w{number}", "finalizers": ["shop.example/cleanup"]}
        widget = {"apiVersion": "shop.example/v1", "kind": "Widget", "metadata": metadata, "text": "x" * size}
        need(ask(conn, path, "POST", widget).status == 201, "cannot create a widget")
    need(until(lambda: "Tidemark-Revision" in rig.call(CACHE, path).headers, 30), "widgets do not come from memory")
    return path


def uninstall(rig, path, count, api, stopped):
    revision, heard = rig.call(CACHE, path).json()["metadata"]["resourceVersion"], collections.defaultdict(collections.Counter)

    def watch(port):
        answer = send(rig.connect(port, timeout=70), f"{path}?watch=1&timeoutSeconds=60&resourceVersion={revision}")
        try:
            heard[port].update(json.loads(line)["type"] for line in answer)
        except BROKEN:
            heard[port]["broken off"] += 1

    watchers = [threading.Thread(target=watch, args=(port,), daemon=True) for port in (CACHE, api)]
    for watcher in watchers:
        watcher.start()
    time.sleep(1.5)
    if not IS_CONTROL:
        stopped.send_signal(signal.SIGSTOP)
    conn = rig.connect(api)
    need(ask(conn, DEFINITION, "DELETE").status == 200, "cannot delete the CRD")
    need(until(lambda: all("deletionTimestamp" in it["metadata"] for it in ask(conn, path).json()["items"]), 30), "no deletion begins")
    for number in range(count):
        ask(conn, f"{path}/w{number}", "PATCH", {"metadata": {"finalizers": None}})
    need(until(lambda: ask(conn, DEFINITION).status == 404, 30), "the CRD stays")
    time.sleep(1.5)
    stopped.send_signal(signal.SIGCONT)
    for watcher in watchers:
        watcher.join()
    print(f"  at kube-apiserver: {dict(heard[api])}; at the cache: {dict(heard[CACHE])}")
    if heard[CACHE]["DELETED"] == count or heard[CACHE]["ERROR"] or heard[CACHE]["broken off"]:
        return []
    return [f"the watch ended cleanly after {heard[CACHE]['DELETED']} of {count} deletions"]


def frozen_apiserver(rig):
    """The one of two kube-apiservers that shows the kind is frozen for about 7 s."""
    rig.cache_flags = ("--apiservers", f"https://127.0.0.1:{API},https://127.0.0.1:{OTHER_API}")
    rig.start()
    path = fill(rig, 30, 10)
    rig.wait_ready("api2", rig.spawn("api2", *rig.api_argv(OTHER_API)), lambda: rig.call(OTHER_API, "/readyz"))
    need(until(lambda: rig.call(OTHER_API, path).status == 200, 30), "the second kube-apiserver does not serve widgets")
    time.sleep(2)
    return uninstall(rig, path, 30, OTHER_API, rig.api)


def paused_cache(rig):
    """The cache is paused for about 8 s, so that kube-apiserver drops its watch."""
    rig.start()
    return uninstall(rig, fill(rig, 300, 20_000), 300, API, rig.cache)


main(frozen_apiserver, paused_cache)
