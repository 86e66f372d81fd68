"""Large writes take turns for memory, and never crowd out reads, small writes and renewals.

A client that keeps a lease of 5 s alive sends 100 puts of 1,000 KiB at once on the same connection, as etcd's Go client does.
All must succeed, its small puts must take under 5 s meanwhile, and its lease must last. etcd does 200 such puts in 1.4 s.
The argument `cache` sends all that to a cache's etcd port. CONTROL=1 sends the 100 puts in two rounds of 50.
"""

import threading

from bulk import *


def check(rig):
    rig.store()
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{FULL2}")
    port = FULL2 if "cache" in sys.argv else STORE
    calls(port, "Lease/LeaseGrant", [field(1, 5) + field(2, 7)])
    calls(port, "KV/Put", [field(1, "holder") + field(2, "me") + field(3, 7)])
    client, waits, is_over = h2lite.Client(port), [], threading.Event()

    def small_calls():
        while not is_over.is_set():
            began = time.monotonic()
            streams = call(client, "Lease/LeaseKeepAlive", field(1, 7)), call(client, "KV/Put", field(1, "small") + field(2, "v"))
            until(lambda: all(it.ending for it in streams), 30)
            waits.append(time.monotonic() - began)
            time.sleep(0.2)

    thread = threading.Thread(target=small_calls, daemon=True)
    thread.start()
    need(until(lambda: waits, 5), "small calls do not work")
    began, puts, value = time.monotonic(), [], b"x" * (1000 << 10)
    for count in (50, 50) if os.environ.get("CONTROL") else (100,):
        with client.lock:
            puts += [call(client, "KV/Put", field(1, f"/registry/blobs/d/c{len(puts) + i}") + field(2, value)) for i in range(count)]
        until(lambda: all(it.ending for it in puts), 60)
    took, refused = time.monotonic() - began, sum(not it.body for it in puts)
    is_over.set()
    thread.join()
    has_lease = "me" in rig.client("get", "--prefix", "holder")
    print(
        f"100 puts took {took:.1f} s, and {refused} were refused; the slowest small put took {max(waits):.1f} s; the lease's key is there: {has_lease}"
    )
    faults = [f"{refused} of 100 puts were refused"] * bool(refused) + [f"a small put waited {max(waits):.0f} s"] * (max(waits) > 5)
    return faults + ["a lease that was being renewed ended"] * (not has_lease)


main(check)
