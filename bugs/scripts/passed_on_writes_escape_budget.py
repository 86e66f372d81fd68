"""The etcd port's memory for large requests is 256 MiB, and so is that for calls that wait for a member.

A cache's member is paused for 6 s. Meanwhile one client sends the cache up to 600 puts of 2.5 MiB, eight at a time, and waits for
no answer. They may wait or be refused, but the cache must not grow by over 640 MiB.
CONTROL=1 kills the member, so that the calls wait for it to come back.
"""

from bulk import *


def check(rig):
    store = rig.store()
    cache = rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{FULL2}")
    calls(FULL2, "KV/Put", [field(1, "/registry/k") + field(2, "v")])
    clients, put = [h2lite.Client(FULL2) for _ in range(4)], framed(field(1, "/registry/k") + field(2, b"x" * (5 << 19)))
    before = peak = resident_mib(cache)
    store.kill() if os.environ.get("CONTROL") else store.send_signal(signal.SIGSTOP)
    began, puts = time.monotonic(), []
    while time.monotonic() - began < 6 and len(puts) < 600:
        puts += [client.open("/etcdserverpb.KV/Put", "POST", put, GRPC) for client in clients * 2]
        until(lambda: not any(client.uploads for client in clients), 1, 0.002)
        peak = max(peak, resident_mib(cache))
    waiting = sum(not it.ending for it in puts)
    print(f"{len(puts)} puts in {time.monotonic() - began:.1f} s, of which {waiting} wait; the cache went from {before} to {peak} MiB")
    return [f"{waiting} waiting puts took a cache from {before} to {peak} MiB"] if peak - before > 640 else []


main(check)
