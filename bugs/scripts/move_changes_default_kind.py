"""Right: `collections move` refuses "a prefix that declares a kind otherwise" (CHANGELOG.md, 0.7.0).

/registry/ serves pods as a default collection. /blue/ declares them with their keys elsewhere. The keys are copied exactly. The move must be
refused, or the pod must still be listed. With CONTROL=1 /registry/ declares its pods too.
"""

from alone import FULL, STORE, main, need, pod
from etcdrig import Kv, names
from informer import change_record
from writing import CONTROL, apply, collections_file

PODS = '[[collection]]\nplural = "pods"\nowner = "spec.nodeName"\n'


def check(rig):
    rig.store()
    if CONTROL:
        apply(rig, collections_file(rig, PODS))
    cache = rig.cache(FULL)
    Kv(STORE).put("/registry/pods/a/web", pod("web"))
    need(names(FULL) == ["web"], "the pod is not listed at first")
    file = collections_file(rig, PODS + 'prefix = "workloads"\n')
    need(change_record(rig, "apply", file, "--prefix", "/blue/", "--tenant", "/blue/"), "the file was refused")
    rig.kill(cache)
    Kv(STORE).put("/blue/pods/a/web", pod("web"))
    if not change_record(rig, "move", "--from", "/registry/", "--to", "/blue/"):
        return []
    rig.cache(FULL, "--prefix", "/blue/")
    listed = names(FULL)
    return [f"the move was taken, and a consistent list of the pods then gives {listed}"] * (listed != ["web"])


main(check)
