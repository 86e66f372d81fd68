"""`kubectl describe` works on each of the collections that a cache serves with no configuration.

CONTROL=1 also declares events, which kubectl asks for on the side.
"""

from alone import *

KUBECTL = Path(os.environ.get("TOOLS", "compat/.tools")).resolve() / "bin/kubectl"
KEYS = {
    "pod": "pods/default",
    "node": "minions",
    "service": "services/specs/default",
    "configmap": "configmaps/default",
    "lease": "leases/default",
    "endpointslice": "endpointslices/default",
}


def check(rig):
    rig.store()
    (rig.dir / "kinds.toml").write_text('[[collection]]\nplural = "events"\n' if os.environ.get("CONTROL") == "1" else "")
    (rig.dir / "empty.conf").touch()
    rig.cache(FULL, "--collections", "kinds.toml")
    faults = []
    for kind, place in KEYS.items():
        rig.put(f"/registry/{place}/a", json.dumps({"metadata": {"uid": "1"}}))
        argv = [KUBECTL, "--cache-dir", "kubectl", "--kubeconfig", "empty.conf", "--server", url(FULL), "describe", kind, "a"]
        done = subprocess.run(argv, cwd=rig.dir, capture_output=True, text=True, timeout=60)
        if done.returncode != 0 or "Name:" not in done.stdout:
            faults.append(f"kubectl describe {kind} printed only: {done.stderr.strip()[:70]}")
    return faults


main(check)
