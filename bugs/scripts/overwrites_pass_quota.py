"""Right: writes that would grow the live data beyond --quota-bytes get `database space exceeded`.

A store is filled to its quota of 32 MiB with JSON values, at plain etcd keys. Each is then overwritten with text of the same length that is not JSON.
CONTROL=1 overwrites them with JSON.
"""

from alone import *
from etcdrig import Kv

CONTROL, QUOTA = os.environ.get("CONTROL") == "1", 32 << 20


def check(rig):
    rig.store("--quota-bytes", "32MiB")
    kv = Kv(STORE)
    value = lambda: json.dumps({"x": os.urandom(250_000).hex()})
    in_use = lambda: kv.call("Maintenance/Status")[9]
    count = 0
    while kv.call("KV/Put", f1=f"/app/k{count}", f2=value()):
        count += 1
    full = in_use()
    need(QUOTA * 0.9 < full <= QUOTA, f"the store stopped at {full}")
    taken = sum(bool(kv.call("KV/Put", f1=f"/app/k{n}", f2=value() if CONTROL else "x" + value()[1:])) for n in range(count))
    after = in_use()
    print(f"  {count} keys, {full >> 20} MiB; {taken} overwrites taken; then {after >> 20} MiB")
    return [f"the live data grew from {full >> 20} to {after >> 20} MiB under a quota of 32 MiB"] * (after > QUOTA)


main(check)
