"""`tidemark preflight` gives kube-apiserver's figures, or says as `verify` does that the kubeconfig leads to a cache.

CONTROL=1 uses a kubeconfig that leads to kube-apiserver.
"""

from rig import *


def check(rig):
    rig.start("--feature-gates=ComponentFlagz=true")
    port = API if os.environ.get("CONTROL") == "1" else CACHE
    done = rig.attempt(TIDEMARK, "preflight", "--kubeconfig", rig.kubeconfig(port))
    lines = done.stdout.decode().splitlines()
    return [f"exit status {done.returncode} with: {it}" for it in lines if "kube-apiserver's 0 requests" in it]


main(check)
