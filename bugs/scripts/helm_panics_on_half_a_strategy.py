"""Right: Helm installs a daemon set that names no updateStrategy and waits for it, as with 0.8.0.

`--wait=legacy` is the `--wait` of Helm 3. The script plays the controller, which reports the pod ready. CONTROL=1 gives the whole strategy.
"""

import json
import os
import subprocess

from alone import FULL, main, need, until, url
from etcdrig import TOOLS
from writing import CONTROL, apply, call, collections_file

STATUS = "/apis/apps/v1/namespaces/default/daemonsets/a/status"
READY = {"status": {"observedGeneration": 1, "desiredNumberScheduled": 1, "updatedNumberScheduled": 1, "numberReady": 1}}


def check(rig):
    rig.store()
    apply(rig, collections_file(rig, '[[collection]]\nplural = "secrets"\n[[collection]]\ngroup = "apps"\nplural = "daemonsets"\n'))
    rig.cache(FULL)
    template = {"metadata": {"labels": {"a": "b"}}, "spec": {"containers": [{"name": "c", "image": "i"}]}}
    spec = {"selector": {"matchLabels": {"a": "b"}}, "template": template}
    if CONTROL:
        spec["updateStrategy"] = {"type": "RollingUpdate", "rollingUpdate": {"maxUnavailable": 1}}
    (rig.dir / "chart/templates").mkdir(parents=True)
    (rig.dir / "chart/Chart.yaml").write_text("apiVersion: v2\nname: a\nversion: 1.0.0\n")
    manifest = {"apiVersion": "apps/v1", "kind": "DaemonSet", "metadata": {"name": "a"}, "spec": spec}
    (rig.dir / "chart/templates/a.yaml").write_text(json.dumps(manifest))
    (rig.dir / "kubeconfig").touch(0o600)
    argv = [TOOLS / "bin/helm", "install", "a", "chart", "--kube-apiserver", url(FULL), "--kubeconfig", "kubeconfig"]
    argv += ["--server-side=false", "--wait=legacy", "--timeout", "60s"]
    env = os.environ | {"HOME": str(rig.dir)}
    helm = subprocess.Popen(argv, cwd=rig.dir, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    rig.processes.append(helm)
    need(until(lambda: call("PATCH", STATUS, READY)[0] == 200, 60, 0.2), "Helm made no daemon set")
    printed = helm.communicate(timeout=90)[0]
    need(helm.returncode == 0 or "nil pointer" in printed, f"Helm failed: {printed[:300]}")
    return ["Helm died of a nil pointer"] * (helm.returncode != 0)


main(check)
