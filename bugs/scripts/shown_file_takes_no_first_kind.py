"""Right: the output of `collections show` can be edited and applied (docs/collections.md).

In a store that declares nothing yet, the operator appends a kind to it. With CONTROL=1 the store declares another kind already.
"""

from alone import STORE, main, need, url
from callers import TASK_KIND
from operator_rig import CONTROL, tool


def check(rig):
    def apply(text):
        (rig.dir / "kinds.toml").write_text(text)
        return tool(rig, "collections", "apply", "kinds.toml", "--endpoints", url(STORE))

    rig.store()
    if CONTROL:
        need(apply(TASK_KIND.replace("Task", "Note").replace("tasks", "notes"))[0] == 0, "the first kind was refused")
    code, shown = tool(rig, "collections", "show", "--endpoints", url(STORE))
    need(code == 0, "show failed")
    code, said = apply(f"{shown}\n{TASK_KIND}")
    return [f"show printed {shown!r}, and apply then said {said.strip().splitlines()[-1]!r}"] if code else []


main(check)
