"""Right: a write takes a 64-bit float as C's printf writes it, as 0.6.0 does. Such a number fits in 64 bits, and nothing is rounded.

An agent patches its status with 71.99 in `%.16g`, and with a time in milliseconds in `%f`. Another object has the first number from
the etcd port, and a finalizer, and is deleted. CONTROL=1 prints the same floats in their shortest form.
"""

from alone import FULL, STORE, main
from etcdrig import Kv
from writing import CONTROL, TASKS, apply, call, members, must, task, task_file

NUMBERS = [repr(number) if CONTROL else form % number for form, number in [("%.16g", 71.99), ("%f", 1799486054741.643)]]


def check(rig):
    rig.store()
    apply(rig, task_file(rig, members(status=members(value={"type": "number"}))))
    rig.cache(FULL)
    must("POST", TASKS, task("web"))
    answers = {f"a patch with {it}": call("PATCH", f"{TASKS}/web/status", b'{"status":{"value":%b}}' % it.encode()) for it in NUMBERS}
    Kv(STORE).put("/registry/example.com/tasks/default/held", '{"metadata":{"finalizers":["a/b"]},"status":{"value":' + NUMBERS[0] + "}}")
    answers[f"deleting an object that has {NUMBERS[0]}"] = call("DELETE", f"{TASKS}/held")
    print(*answers.values(), sep="\n")
    return [f"{what} gives {status}" for what, (status, _) in answers.items() if status != 200]


main(check)
