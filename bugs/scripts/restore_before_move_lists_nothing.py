"""Right: a cache returns 429 while its prefix has no objects and another has (docs/collections.md).

The operator prepares /blue/, takes a backup, copies the keys and moves there. Then that backup is restored while the caches of /blue/ keep
running, as the steps of a restore allow. The pod is under /registry/ again. With CONTROL=1 the caches are restarted after the restore.
"""

import json
import time

from alone import EDGE, FULL, get, main, need, pod, until, url
from operator_rig import CONTROL, PORTS, Members, tool


def listed(port):
    status, body = get(port, "/api/v1/pods", 20)
    return [it["metadata"]["name"] for it in json.loads(body)["items"]] if status == 200 else status


def check(rig):
    def start_caches():
        flags = {FULL: [], EDGE: ["--edge", "--full-caches", url(FULL)]}
        return [rig.spawn(port, "cache", "--upstream", url(*PORTS), "--prefix", "/blue/", *flags[port]) for port in flags]

    def operate(*args):
        need(tool(rig, *args, "--endpoints", url(*PORTS))[0] == 0, f"{args[0]} failed")

    members = Members(rig)
    members.start(*PORTS)
    members.ready()
    value = pod("web")
    rig.client("put", "--force", "/registry/pods/d/web", stdin=value)
    operate("collections", "apply", "--prefix", "/blue/", "--tenant", "/blue/")
    operate("backup", "before.backup")
    rig.client("put", "--force", "/blue/pods/d/web", stdin=value)
    operate("collections", "move", "--from", "/registry/", "--to", "/blue/")
    caches = start_caches()
    for port in (FULL, EDGE):
        need(until(lambda port=port: listed(port) == ["web"], 30), "the pod is not listed after the move")

    members.stop(*PORTS)
    members.wipe(*PORTS)
    need(tool(rig, "restore", "before.backup", *members.own(PORTS[0]))[0] == 0, "the restore failed")
    members.start(*PORTS)
    members.ready()
    if CONTROL:
        rig.kill(*caches)
        start_caches()
    faults = []
    for name, port in (("cache", FULL), ("edge", EDGE)):
        if until(lambda port=port: listed(port) == [], 8, 0.5):
            time.sleep(3)
            faults.append(f"the {name} listed no pods, and 3 s later gave {listed(port)}, with /readyz {get(port, '/readyz')[0]}")
        else:
            print(f"  the {name} gives {get(port, '/api/v1/pods', 20)}")
    return faults


main(check)
