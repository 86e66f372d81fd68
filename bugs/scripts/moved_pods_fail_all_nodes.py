"""One damaged pod fails only the lists that select it, also when pods are declared with a prefix of their own.

A pod of n1 is overwritten with one whose spec is a string. n2's list is read at an edge, and at a cache that starts
after the history was compacted. CONTROL=1: the prefix is `pods`.
The store refuses such a value, so it is written to one of 0.5.0 ($RELEASED), whose data this build takes over.
"""

from alone import *
from damage import old_data

PREFIX = "pods" if os.environ.get("CONTROL") == "1" else "workloads"


def check(rig):
    (rig.dir / "kinds.toml").write_text(f'[[collection]]\nplural = "pods"\nprefix = "{PREFIX}"\nowner = "spec.nodeName"\n')
    with old_data(rig):
        rig.put(f"/registry/{PREFIX}/a/web", pod("web", "n1"))
        rig.put(f"/registry/{PREFIX}/a/other", pod("other", "n2"))
        rig.put(f"/registry/{PREFIX}/a/web", json.dumps({"spec": json.dumps({"nodeName": "n1"})}))
    read = lambda port: get(port, "/api/v1/pods?fieldSelector=spec.nodeName=n2")[0]
    rig.cache(FULL, "--collections", "kinds.toml")
    rig.cache(EDGE, "--collections", "kinds.toml", "--edge")
    answers = {"an edge": read(EDGE), "a cache that started after the compaction": read(FULL)}
    return [f"n2's list is a {status} at {where}" for where, status in answers.items() if status != 200]


main(check)
