"""A watch of events that is past its initial state ends cleanly through a cache, as it does at kube-apiserver.

Python's stock client runs `Watch().stream(list_namespaced_event, ...)` with no resource version, as in its own examples. There is one
event at first. `timeout`: five new events a second are made, and the watch has timeout_seconds=4. No fault is needed.
`stop`: the client has read everything and waited for 3 s, and the cache gets SIGTERM.
A broken end raises ProtocolError in the client. kube-apiserver has the gate WatchList off. CONTROL=1 leaves it on.
STAND_IN=1 puts kube-apiserver in the cache's place, for `timeout`.
"""

import itertools, os, subprocess, time
from rig import CACHE, DEFAULT, TOOLS, Rig, main, need, until

CLIENT = """
import sys
from kubernetes import client, config, watch
config.load_kube_config(sys.argv[1])
for event in watch.Watch().stream(client.CoreV1Api().list_namespaced_event, "default", timeout_seconds=int(sys.argv[2])):
    print(event["type"], flush=True)
"""
numbers = itertools.count()


def make(rig: Rig) -> None:
    rig.write(
        f"{DEFAULT}/events",
        {"metadata": {"name": f"e{next(numbers)}"}, "involvedObject": {"kind": "Pod", "namespace": "default", "name": "p"}},
    )


def begin(rig: Rig, seconds: int) -> subprocess.Popen:
    rig.start(*["--feature-gates=WatchList=false"] * (os.environ.get("CONTROL") != "1"))
    rig.write(f"{DEFAULT}/events", {"metadata": {"name": "first"}, "involvedObject": {"kind": "Pod", "namespace": "default", "name": "p"}})
    env = {name: value for name, value in os.environ.items() if "proxy" not in name.lower()}
    client = rig.spawn("client", TOOLS / "python/bin/python", "-c", CLIENT, rig.kubeconfig(CACHE), seconds, env=env)
    need(
        until(lambda: "ADDED" in (rig.dir / "client.log").read_text(), 30, 0.02), f"no state: {(rig.dir / 'client.log').read_text()[-300:]}"
    )
    return client


def judge(rig: Rig, client: subprocess.Popen) -> list[str]:
    code, lines = client.wait(30), (rig.dir / "client.log").read_text().splitlines()
    return [f"after {lines.count('ADDED')} events the client died of {lines[-1][:160]}"] if code else []


def timeout(rig: Rig) -> list[str]:
    client = begin(rig, 4)
    while client.poll() is None:
        make(rig)
        time.sleep(0.2)
    return judge(rig, client)


def stop(rig: Rig) -> list[str]:
    client = begin(rig, 600)
    time.sleep(3)
    rig.cache.terminate()
    return judge(rig, client)


main(timeout, stop)
