"""A cache that has noticed a restore of etcd serves no page and no watch from a revision of the replaced history, also where that is the revision at which it took up the new one.

etcd is restored with no flags under a running cache, and takes three writes before the cache is back in touch (it is paused). The cache notices, and refills at revision R.
Before the restore, one client had read the first page of a list at R, and another had read at R on the etcd port. Both go on, on new connections.
They must be told "too old", or be right. CONTROL=1 has etcd take two writes before the cache is back and the third afterwards, so that the cache refills at R - 1.
"""

import json, os, shutil, signal, subprocess
from etcdrig import ETCDS, FULL, SIDE, TOOLS, Kv, end_of, etcd, etcdctl, get, main, names, need, pod, until, url

PORT, PODS, CONTROL = ETCDS[0], "/registry/pods/", os.environ.get("CONTROL") == "1"


def put(*names: str) -> int:
    return [Kv(PORT).put(f"{PODS}default/{name}", pod(name)) for name in names][-1]


def read(kv: Kv) -> tuple[set[str], int]:
    answer = kv.call("KV/Range", f1=PODS, f2=end_of(PODS))
    return {pair[1].decode().split("/")[-1] for pair in answer.each(2)}, answer.revision


def restore(rig, member) -> None:
    rig.kill(member)
    shutil.rmtree(rig.dir / f"e{PORT}")
    flags = f"--name e{PORT} --data-dir e{PORT} --initial-cluster e{PORT}={url(PORT + 3)} --initial-advertise-peer-urls {url(PORT + 3)}"
    subprocess.run([TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", *flags.split()], cwd=rig.dir, check=True, capture_output=True)
    etcd(rig)


def resume(kv: Kv, held: set[str], revision: int) -> list[str]:
    """Follows the changes after `revision` up to the pod "last", unless the watch is cancelled."""
    kv.watch(PODS, revision + 1)
    put("last")
    while "last" not in held:
        if (answer := kv.receive()) is None or answer[4]:
            return []
        for event in answer.each(11):
            (held.discard if event[1] else held.add)(event[2, 1].decode().split("/")[-1])
    there = read(Kv(PORT))[0]
    return [
        f"the etcd watch after {revision} was served: its client keeps {sorted(held - there)}, and never gets {sorted(there - held)}"
    ] * (held != there)


def check(rig):
    [member] = etcd(rig)
    put("a-kept", "b-kept")
    cache = rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    need(names(FULL), "no list")
    until(lambda: False, 1)  # The cache's own first writes.
    need(etcdctl(PORT, "snapshot", "save", rig.dir / "backup").returncode == 0, "no backup")
    revision = put("lost0", "lost1", "lost2")
    page = json.loads(get(FULL, "/api/v1/pods?limit=1")[1])
    held, read_at = read(Kv(SIDE))
    need(int(page["metadata"]["resourceVersion"]) == read_at == revision, "the reads are at another revision")
    put("lost3", "lost4", "lost5")
    need("lost5" in names(FULL), "the cache did not follow")

    cache.send_signal(signal.SIGSTOP)
    restore(rig, member)
    need(put(*["new0", "new1", "new2"][: 3 - CONTROL]) == revision - CONTROL, "etcd is at another revision")
    cache.send_signal(signal.SIGCONT)
    log = (rig.dir / f"{FULL}.log").read_text
    need(until(lambda: "starting over" in log() and log().count("filled") >= 2, 30), "the cache did not notice")
    put("new2", "new3")
    need(until(lambda: "new3" in (names(FULL) or []), 30), "the cache did not follow")

    faults = []
    status, body = get(FULL, f"/api/v1/pods?limit=100&continue={page['metadata']['continue']}")
    need(status in (200, 410), f"the page got {status}")
    if status == 200:
        listed = [item["metadata"]["name"] for item in page["items"] + json.loads(body)["items"]]
        faults += [f"the list that began at {revision}, with {sorted(held)}, ended as {listed}"] * (set(listed) != held)
    return faults + resume(Kv(SIDE), held, revision)


main(check)
