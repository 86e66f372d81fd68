"""Right: a serializable read is repeated as a linearizable one only if it lacks a write that the cache has acknowledged (etcd-api.md).

A cache acknowledges 50 writes after a backup, and etcd is restored without the manual's flags. The cache starts over. Then two of three
members die, and a key outside the prefix is read serializably at once. CONTROL=1 leaves the 50 writes out.
"""

from alone import *
from etcdrig import SIDE, TOOLS, Kv, etcd, etcdctl, healthy, spawn_etcd


def read(port):
    try:
        answer = Kv(port, 4).call("KV/Range", f1="/other", f7=1)
    except OSError:
        return None
    return answer and answer[2, 5]


def check(rig):
    members, ports = etcd(rig, 3), rig.stores
    rig.stores = ports[:1]
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    client = Kv(SIDE)
    client.put("/other", "kept")
    need(etcdctl(ports[0], "snapshot", "save", rig.dir / "backup").returncode == 0, "no backup")
    for _ in range(0 if os.environ.get("CONTROL") == "1" else 50):
        client.put("/other", "lost")
    time.sleep(1)
    rig.kill(*members)
    cluster = ",".join(f"e{it}={url(it + 3)}" for it in ports)
    for port in ports:
        shutil.rmtree(rig.dir / f"e{port}")
        place = ("--name", f"e{port}", "--data-dir", f"e{port}", "--initial-advertise-peer-urls", url(port + 3))
        argv = [TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", "--initial-cluster", cluster, *place]
        subprocess.run(argv, cwd=rig.dir, check=True, capture_output=True)
    members = [spawn_etcd(rig, it, ports) for it in ports]
    for port in ports:
        healthy(port)
    time.sleep(8)
    need(until(lambda: read(SIDE) == b"kept", 20), "the cache does not follow the restore")
    # It may have turned to another member while its own was down, and needs a majority to turn again.
    used = int(json.loads(get(FULL, "/tidemark/status")[1])["upstream"].rpartition(":")[2])
    rig.kill(*(member for member, port in zip(members, ports) if port != used))
    answer = read(SIDE)
    need(read(used) == b"kept", "etcd does not answer either")
    return ["etcd answers the serializable read, and the cache does not"] * (answer != b"kept")


main(check)
