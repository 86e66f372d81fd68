"""Right: `collections move` refuses only "a prefix that declares a kind otherwise" (CHANGELOG.md, 0.7.0).

/registry/ serves pods as a default collection. /blue/ declares them with just their default settings. The move must be taken.
With CONTROL=1 /registry/ has the same file.
"""

from alone import STORE, main, need, pod
from etcdrig import Kv
from informer import change_record
from writing import CONTROL, apply, collections_file

PODS = '[[collection]]\nplural = "pods"\nowner = "spec.nodeName"\n'


def check(rig):
    rig.store()
    file = collections_file(rig, PODS)
    if CONTROL:
        apply(rig, file)
    need(change_record(rig, "apply", file, "--prefix", "/blue/", "--tenant", "/blue/"), "the file was refused")
    for prefix in ("/registry/", "/blue/"):
        Kv(STORE).put(f"{prefix}pods/a/web", pod("web"))
    is_taken = change_record(rig, "move", "--from", "/registry/", "--to", "/blue/")
    return [] if is_taken else ["the move was refused, although both prefixes serve pods alike"]


main(check)
