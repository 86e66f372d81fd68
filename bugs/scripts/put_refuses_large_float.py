"""Right: `tidemark put` follows the rules of a write over HTTP (docs/own-platform.md), and refuses only numbers that it would round.

Go and JavaScript write the float 1e20 as 100000000000000000000, which 64 bits hold exactly. A write over HTTP takes it, and so must `put`,
as it did in 0.6.0. CONTROL=1 spells it 1e20.
"""

import json

from alone import FULL, main, need
from callers import TASK_KIND, TASKS, task
from plain_use import CONTROL, apply, attempt, must, served


def check(rig):
    rig.store()
    need(apply(rig, more=TASK_KIND).returncode == 0, "the kind was refused")
    rig.cache(FULL)
    served(TASKS)
    flops = 1e20 if CONTROL else 10**20
    must("POST", TASKS, task("a", flops=flops))
    done = attempt(rig, "put", "/registry/example.com/tasks/default/b", json.dumps(task("b", flops=flops)))
    return [f"a write over HTTP takes the object, but `put` says: {done.stderr.strip()}"] * (done.returncode != 0)


main(check)
