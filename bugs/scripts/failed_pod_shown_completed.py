"""`kubectl get pods` at a cache prints the same STATUS as at kube-apiserver, for a pod of two containers of which the
first has completed and the second has failed. (tables have "the same cells".)

CONTROL=1 puts the failed container first. $KUBE chooses the kube-apiserver, 1.37 by default.
"""

import os

os.environ.setdefault("KUBE", "1.37")
from rig import API, CACHE, DEFAULT, TOOLS, main, plain

DONE = {"terminated": {"exitCode": 0, "reason": "Completed"}}
PODS = {
    "job": ("Failed", [DONE, {"terminated": {"exitCode": 1, "reason": "Error"}}]),
    "oom": ("Failed", [DONE, {"terminated": {"exitCode": 137, "reason": "OOMKilled"}}]),
}


def check(rig):
    rig.start_store()
    rig.start_api()
    rig.wait_ready("cache", rig.spawn("cache", *rig.lone_cache_argv()), lambda: plain(CACHE, "/readyz"))
    for name, (phase, states) in PODS.items():
        states = states[::-1] if os.environ.get("CONTROL") == "1" else states
        containers = [{"name": f"c{n}", "image": "i"} for n in range(len(states))]
        rig.write(f"{DEFAULT}/pods", {"metadata": {"name": name}, "spec": {"restartPolicy": "Never", "containers": containers}})
        statuses = [{**it, "imageID": "", "ready": False, "restartCount": 0, "state": state} for it, state in zip(containers, states)]
        rig.write(f"{DEFAULT}/pods/{name}/status", {"status": {"phase": phase, "containerStatuses": statuses}}, "PATCH")
    (rig.dir / "empty.conf").touch()
    shown = lambda *argv: {line.split()[0]: line.split()[2] for line in rig.run(*argv, "get", "pods", "--no-headers").decode().splitlines()}
    api = shown(*rig.kubectl_argv(rig.kubeconfig(API)))
    cache = shown(
        TOOLS / "bin/kubectl", "--cache-dir", "other-cache", "--kubeconfig", "empty.conf", "--server", f"http://127.0.0.1:{CACHE}"
    )
    return [
        f"the failed pod {name} is {cache.get(name)} at the cache, {api[name]} at kube-apiserver"
        for name in PODS
        if cache.get(name) != api[name]
    ]


main(check)
