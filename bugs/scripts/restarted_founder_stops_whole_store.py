"""Right: members with longer logs than an overrule had pause with their data, and join it after `tidemark resolve`, also if its founder has restarted.

F is down for one write, then A and B are killed. F starts, is overruled, confirms a write, and is restarted (SIGTERM). A and B start with their disks.
CONTROL=1: F is not restarted.
"""

from alone import *
from etcdrig import Kv, names
from histories import keep_other, pause_faults

CONTROL = os.environ.get("CONTROL") == "1"
F, A, B = PORTS = [STORE, STORE + 1, STORE + 2]


def call(port, method, **fields):
    try:
        return Kv(port, 3).call(method, **fields)
    except BROKEN:
        return None


def put(port, name):
    return call(port, "KV/Put", f1=f"/registry/pods/default/{name}", f2=pod(name))


def listed(port):
    answer = call(port, "KV/Range", f1="/registry/pods/", f2="/registry/pods0")
    return answer and ([it[1].decode().split("/")[-1] for it in answer.each(2)], answer.revision)


def check(rig):
    members = ",".join(f"s{port}={url(port)}" for port in PORTS)
    start = lambda port: rig.spawn(port, "store", "--data-dir", f"s{port}", "--name", f"s{port}", "--members", members)
    f, a, b = rig.three_stores()
    rig.cache(FULL)
    need(put(A, "first"), "no first write")
    time.sleep(0.5)
    rig.kill(f)
    need(until(lambda: put(A, "given-up"), 15), "the majority does not serve")
    time.sleep(5)
    rig.kill(a, b)
    f = start(F)
    time.sleep(4)
    print(rig.run("overrule", "--accept-data-loss", "--endpoints", url(F)).strip())
    confirmed = until(lambda: put(F, "after-overrule"), 10)
    need(confirmed, "the overruled member does not serve")
    need(until(lambda: "after-overrule" in (names(FULL, timeout=3) or []), 30), "the cache does not follow")
    print("confirmed at", confirmed.revision)
    if not CONTROL:
        f.terminate()
        f.wait()
        f = start(F)
        rig.founder.order(f, "found", "--from-disk")
        time.sleep(3)
        print("F after its restart:", get(F, "/readyz", 2))
    start(A), start(B)
    if faults := pause_faults(rig, A, B):
        return faults
    keep_other(A)
    time.sleep(15)
    faults = []
    for name, port in zip("FAB", PORTS):
        shown = listed(port)
        print(name, get(port, "/readyz", 2), shown)
        if shown and "after-overrule" not in shown[0]:
            faults.append(f"{name} lists {shown[0]} at {shown[1]}, without the write confirmed at {confirmed.revision}")
    return faults + ["all three members run, and after 15 s none serves"] * (not any(map(listed, PORTS)))


main(check)
