"""Right: behind an HTTP/2 proxy a cache follows no stray member of Tidemark's store, and confirms no write of one (CHANGELOG.md: 0.5.0).

HAProxy in `mode http` deals calls out to three members in turn. One is removed, and comes back with an empty disk as a store of its own.
The other two run throughout. It takes some luck, so eight caches try, several times. CONTROL=1 leaves it down.
"""

import threading
from concurrent.futures import ThreadPoolExecutor, wait

from alone import *
from etcdrig import Kv, launch, names

PROXY, CACHES = BASE + 3, range(BASE + 4, BASE + 20, 2)


def check(rig):
    members, ports = rig.three_stores(), rig.stores
    rig.put("/registry/pods/a/p", pod("p"))
    (rig.dir / "haproxy.cfg").write_text(
        "global\n nbthread 1\n maxconn 900\ndefaults\n mode http\n timeout connect 1s\n timeout client 1h\n timeout server 1h\n"
        f"listen store\n balance roundrobin\n bind 127.0.0.1:{PROXY} proto h2\n"
        + "".join(f" server s{it} 127.0.0.1:{it} proto h2 check inter 200\n" for it in ports)
    )
    launch(rig, PROXY, os.environ.get("HAPROXY", "haproxy"), "-db", "-f", "haproxy.cfg")
    rig.run("member", "remove", f"s{ports[2]}", "--endpoints", url(ports[0]))
    rig.kill(members[2]), time.sleep(4)
    own = Kv(ports[0]).call("KV/Range", f1="/")[1, 1]
    confirmed, empty_lists, has_strayed, end = set(), [], threading.Event(), time.monotonic() + 40

    def use(port, stop):
        while time.monotonic() < stop:
            key = f"/w/{port}-{time.monotonic()}"
            if answer := Kv(port + 1).call("KV/Put", f1=key):
                confirmed.add(key)
                if answer[1, 1] != own:
                    has_strayed.set()
            if names(port, timeout=2) == []:
                empty_lists.append(port)

    while time.monotonic() < end and not has_strayed.is_set():
        started = [rig.spawn(it, "cache", "--upstream", url(PROXY), "--etcd-listen", f"127.0.0.1:{it + 1}") for it in CACHES]
        for port in CACHES:
            rig.ready(port)
            need(until(lambda: names(port) == ["p"], 10), "a cache does not list the pod")
        pool = ThreadPoolExecutor(len(CACHES))
        clients = [pool.submit(use, it, time.monotonic() + 4) for it in CACHES]
        if not os.environ.get("CONTROL"):
            started.append(rig.spawn(ports[2], "store", "--data-dir", "stray"))
        wait(clients, 5)
        rig.kill(*started), time.sleep(1.5)
    lost = confirmed - {it[1].decode() for it in Kv(ports[0]).call("KV/Range", f1="/w/", f2="/w0").each(2)}
    for port in {it.split("/")[2].split("-")[0] for it in lost}:
        lines = (rig.dir / f"{port}.log").read_text().splitlines()[-7:]
        print("a confirmation bore the stray's cluster id:", has_strayed.is_set(), *(it[11:230] for it in lines), sep="\n")
    faults = [f"the cluster lacks {len(lost)} of {len(confirmed)} confirmed writes"] * bool(lost)
    return faults + [f"{len(empty_lists)} consistent lists lacked a pod that was never deleted"] * bool(empty_lists)


main(check)
