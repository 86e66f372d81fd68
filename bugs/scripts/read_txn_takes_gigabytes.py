"""One read holds little memory: "A large read of keys holds about 2 MiB however much it returns".

A store holds 100,000 tiny keys. A reader sends one Txn that is within every limit: 63 nested Txns of 63 Ranges, each over
all keys and with min_mod_revision=1. It may be answered or refused, but a member or a cache must not grow by 512 MiB for it.
CONTROL=1 sends the same Txn without min_mod_revision.
"""

from bulk import *

KEYS, ALLOWED_MIB = 100_000, 512


def check(rig):
    store = rig.store()
    fill(STORE, ((f"/registry/x/{i:08}", "v") for i in range(KEYS)))
    cache = rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{FULL2}")
    keys = field(1, "/registry/x/") + field(2, "/registry/x0") + (b"" if os.environ.get("CONTROL") else field(10, 1))
    request = field(2, field(4, field(2, field(1, keys)) * 63)) * 63
    faults = []
    for name, port, process in ("a cache", FULL2, cache), ("a member", STORE, store):
        before = peak = resident_mib(process)
        began, stream = time.monotonic(), call(h2lite.Client(port), "KV/Txn", request)
        while not stream.ending and time.monotonic() - began < 70 and peak - before < 2048:
            peak = max(peak, resident_mib(process))
            time.sleep(0.02)
        print(
            f"{name}: a request of {len(request)} bytes; {before} MiB before, {peak} MiB after {time.monotonic() - began:.0f} s; {stream.ending or 'still growing'}"
        )
        rig.kill(process)
        if peak - before > ALLOWED_MIB:
            faults.append(f"{name} with {before} MiB grew to {peak} MiB for one read")
    return faults


main(check)
