"""Right: a new member on a link of 4 Mbit/s copies a store with two values of 3 MB in about 12 s, and serves.

The fault: it gives up each copy after 5 s although bytes keep coming, and starts again for ever.
CONTROL=1: the same 6 MB lie in values of 50 KB. STAND_IN=1: real etcd, with the large values.
"""

import os
import shutil
import time

from alone import BASE, STORE, get, main, need, until, url
from etcdrig import ETCD, Kv, etcdctl, healthy, launch
from thin_link import thin_link

SIZE, RATE = 50_000 if os.environ.get("CONTROL") == "1" else 3_000_000, 500_000
NEW, LINK = BASE + 1, BASE + 2


def fill() -> None:
    kv = Kv(STORE)
    for number in range(6_000_000 // SIZE):
        kv.put(f"/k{number}", os.urandom(SIZE))


def on_store(rig) -> list[int]:
    first = rig.store()
    fill()
    # A restored store has no log from its beginning, like any store that has run for a while.
    rig.client("backup", "file")
    rig.kill(first)
    shutil.rmtree(rig.dir / "store")
    flags = ["--data-dir", "store", "--members", f"store-1={url(STORE)},new={url(NEW)}"]
    rig.run("restore", "file", *flags)
    rig.spawn(STORE, "store", *flags)
    moved = thin_link(LINK, STORE, RATE)
    rig.spawn(NEW, "store", "--data-dir", "new", "--name", "new", "--members", f"store-1={url(LINK)},new={url(NEW)}")
    return moved


def on_etcd(rig) -> list[int]:
    def start(name: str, client: int, peer: int, link: int, cluster: str, *flags: str) -> None:
        launch(
            rig, client, ETCD, "--name", name, "--data-dir", name, "--max-request-bytes", 4 << 20,
            "--snapshot-count", 10, "--snapshot-catchup-entries", 5, "--initial-cluster", cluster,
            "--listen-client-urls", url(client), "--advertise-client-urls", url(client),
            "--listen-peer-urls", url(peer), "--initial-advertise-peer-urls", url(link), *flags,
        )  # fmt: skip

    thin_link(BASE + 5, BASE + 4, RATE)
    moved, one = thin_link(BASE + 7, BASE + 6, RATE), f"one={url(BASE + 5)}"
    start("one", STORE, BASE + 4, BASE + 5, one)
    healthy(STORE)
    fill()
    for _ in range(200):
        Kv(STORE).put("/small", "1")
    need(etcdctl(STORE, "member", "add", "new", "--learner", "--peer-urls", url(BASE + 7)).returncode == 0, "no member was added")
    start("new", NEW, BASE + 6, BASE + 7, f"{one},new={url(BASE + 7)}", "--initial-cluster-state", "existing")
    return moved


def has_the_keys() -> bool:
    try:
        answer = Kv(NEW, 2).call("KV/Range", f1="/k", f2="/l", f7=1, f9=1)
    except OSError:
        return False
    return bool(answer) and answer[4] == 6_000_000 // SIZE


def check(rig):
    moved = (on_etcd if os.environ.get("STAND_IN") == "1" else on_store)(rig)
    began = time.monotonic()
    if until(has_the_keys, 60, 0.5):
        print(f"the new member served after {time.monotonic() - began:.0f} s and {moved[0] / 1e6:.0f} MB")
        return []
    failures = (rig.dir / f"{NEW}.log").read_text().count("could not fetch a snapshot")
    return [
        f"after 60 s, {moved[0] / 1e6:.0f} MB and {failures} abandoned copies, the new member serves nothing (/readyz {get(NEW, '/readyz')[0]})"
    ]


main(check)
