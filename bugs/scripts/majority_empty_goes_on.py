"""The store waits, and does not go on, while a majority of its disks is empty: an acknowledged write may have been on those alone.

Member c is down while a and b take writes. a's disk is replaced, a and c are started, and b's disk is lost too before a has got
anything from it. Two disks of three now hold no entry and no snapshot. CONTROL=1 loses both disks before a is started.
"""

import os
import shutil
import time

from etcdrig import BASE, Kv, get, main, need, until, url

CONTROL = os.environ.get("CONTROL") == "1"
A, B, C = PORTS = [BASE, BASE + 1, BASE + 2]


def check(rig):
    members = ",".join(f"s{port}={url(port)}" for port in PORTS)
    start = lambda port: rig.spawn(
        port, "store", "--data-dir", f"s{port}", "--name", f"s{port}", "--members", members, "--snapshot-log-bytes", "16MiB"
    )
    lose_disk = lambda port: (rig.kill(running[port]), shutil.rmtree(rig.dir / f"s{port}"))
    running = {port: start(port) for port in PORTS}
    for port in PORTS:
        rig.ready(port)
    Kv(C).put("/balance", "old")
    time.sleep(0.5)
    rig.kill(running[C])
    kv = Kv(B)
    need(until(lambda: kv.call("KV/Put", f1="/awake", f2="x"), 10), "two of three took no write")
    written = kv.call("KV/Put", f1="/balance", f2="acknowledged")
    for number in range(200):  # So that refilling a member takes a moment.
        kv.put(f"/bulk/{number}", os.urandom(1 << 20))
    newest = kv.put("/last", "x")
    time.sleep(2)

    lose_disk(A)
    if not CONTROL:
        log = rig.dir / f"{A}.log"
        seen = log.stat().st_size
        running[A], running[C] = start(A), start(C)
        rig.founder.order(running[A], "member", "disk-lost")
        need(until(lambda: b"fetching a snapshot" in log.read_bytes()[seen:], 20, 0.002), "a did not begin to refill")
    lose_disk(B)
    time.sleep(1)
    if CONTROL:
        running[A], running[C] = start(A), start(C)
        rig.founder.order(running[A], "member", "disk-lost")
    else:
        files = {it.name: it.stat().st_size for it in (rig.dir / f"s{A}").iterdir()}
        print("a's disk:", files)
        need(sum(files.values()) < 2048, "a was refilled too soon")
    running[B] = start(B)
    rig.founder.order(running[B], "member", "disk-lost")

    if not until(lambda: all(get(port, "/readyz", 2)[0] == 200 for port in PORTS), 15):
        print("it waits:", get(B, "/readyz")[1].decode().strip())
        return []
    read = Kv(B).call("KV/Range", f1="/balance")
    again = Kv(B).put("/other", "x")
    same = "the same" if read[1, 1] == written[1, 1] else "another"
    return [
        (
            f"the store serves under {same} cluster id: /balance is {read[2, 5]!r}, though 'acknowledged' was written at {written.revision}; "
            f"it had reached revision {newest}, and gave a new write {again}"
        )
    ]


main(check)
