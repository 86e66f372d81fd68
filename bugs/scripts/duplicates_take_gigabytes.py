"""Right: a write takes memory in proportion to its body, also when it is refused. No node can end a cache with one.

A Task's status has a map of sets, and a node may write only the status of its own tasks. It sends one patch of 240 KB, with 20,000 equal
items under one key of 200 KB. The cache is killed once it has grown by 1.5 GiB. CONTROL=1 makes the key short.
"""

import threading
import time

from alone import main, need
from writing import CONTROL, INTEGER, TASKS, TEXT, Secured, call, members, must, peak_mib, task, task_file


def check(rig):
    pki = Secured(rig, "--node", "worker-1")
    pki.store()
    ports = {"type": "array", "items": INTEGER, "x-kubernetes-list-type": "set"}
    status = members(ports={"type": "object", "additionalProperties": ports})
    pki.apply(task_file(rig, members(spec=members(node=TEXT), status=status), 'owner = "spec.node"\nowner-writes = "status"'))
    cache, node = pki.cache(), pki.tls("node-worker-1")
    must("POST", TASKS, task("web", spec={"node": "worker-1"}), tls=pki.tls("admin"))
    must("PATCH", f"{TASKS}/web/status", {"status": {"ports": {"open": [80]}}}, tls=node)
    patch = {"status": {"ports": {"short" if CONTROL else "k" * 200_000: [0] * 20_000}}}
    before, answers = peak_mib(cache), []
    writer = threading.Thread(target=lambda: answers.append(call("PATCH", f"{TASKS}/web/status", patch, tls=node)))
    writer.start()
    while writer.is_alive() and cache.poll() is None and peak_mib(cache) - before < 1536:
        time.sleep(0.01)
    if cache.poll() is not None:
        return ["the cache died"]
    growth = peak_mib(cache) - before
    rig.kill(cache)
    writer.join()
    if growth > 512:
        return [f"one node's patch of 240 KB made the cache grow by {growth} MiB before it was killed"]
    need(answers[0][0] >= 400, f"the patch was not refused: {answers[0][0]}")
    return []


main(check)
