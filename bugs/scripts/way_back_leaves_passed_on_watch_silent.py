"""Right: after a move, kube-apiserver's clients "are told that their revisions are too old, and list again" (migration.md), and a
running cache that has noticed a replaced history "refuses older resumes" (guarantees.md).

Case `way-back`: etcd is imported, the store takes its address, and a client lists events, which the cache passes on. The operator goes back
to etcd. The client resumes from the store's revision, and an event is written. The watch must get 410, or that event.
Case `restore`: etcd's revision is raised as for an export, and it is then restored from a backup from before that, with no flags.
CONTROL=1: the history in between is only 1,000,000 revisions above etcd's (`--revision`, `--bump-revision`).
"""

from rig import *

EVENTS, MAPS = f"{DEFAULT}/events", f"{DEFAULT}/configmaps"
IS_CONTROL = os.environ.get("CONTROL") == "1"


def create(rig, name):
    rig.write(EVENTS, {"metadata": {"name": name}, "involvedObject": {"namespace": "default"}})


def follow(rig, is_high):
    rig.start_api()
    has_followed = lambda: (it := rig.call(CACHE, MAPS).headers["Tidemark-Revision"]) and (int(it) >= 10**6) == is_high
    need(until(has_followed, 40), "the cache does not follow")
    return rig.call(CACHE, EVENTS).json()["metadata"]["resourceVersion"]


def resume(rig, revision):
    conn = rig.connect(CACHE)
    answer = send(conn, f"{EVENTS}?watch=1&timeoutSeconds=10&resourceVersion={revision}")
    create(rig, "new")
    began, body = time.monotonic(), answer.read()
    print(f"  the resume from {revision}: {answer.status} after {time.monotonic() - began:.1f} s, {body[:200]!r}")
    return [f"the watch from {revision} stayed open, and got neither an error nor the new event"] * (answer.status == 200 and not body)


def way_back(rig):
    rig.start()
    create(rig, "old")
    rig.kill(rig.api)
    flags = ("--data-dir", "store", "--name", "s1", "--members", f"s1={STORE_URL}")
    rig.run(TIDEMARK, "import", *flags, "--etcd-servers", STORE_URL, *["--revision", "1000000"] * IS_CONTROL)
    rig.kill(rig.etcd)
    store = rig.spawn("store", TIDEMARK, "store", *flags, "--listen", f"127.0.0.1:{STORE}")
    revision = follow(rig, True)
    rig.kill(rig.api, store)
    etcd = rig.spawn("etcd", *rig.etcd.args)
    disarm = [TOOLS / "bin/etcdctl", "--endpoints", STORE_URL, "alarm", "disarm"]
    need(until(lambda: subprocess.run(disarm, capture_output=True).returncode == 0, 30) and etcd.poll() is None, "cannot disarm")
    follow(rig, False)
    return resume(rig, revision)


def restore(rig):
    def go_to_backup(*flags):
        rig.kill(rig.api, rig.etcd)
        shutil.rmtree(rig.dir / "etcd")
        peer = f"http://127.0.0.1:{PEER}"
        place = ("--data-dir", "etcd", "--initial-cluster", f"default={peer}", "--initial-advertise-peer-urls", peer)
        rig.run(TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", *place, *flags)
        rig.start_etcd()

    rig.start()
    rig.etcdctl("snapshot", "save", "backup")
    go_to_backup("--mark-compacted", "--bump-revision", 10**6 if IS_CONTROL else time.time_ns() // 1000)
    follow(rig, True)
    create(rig, "lost")
    revision = rig.call(CACHE, EVENTS).json()["metadata"]["resourceVersion"]
    need(until(lambda: int(rig.call(CACHE, MAPS).headers["Tidemark-Revision"] or 0) >= int(revision), 10), "the cache lags")
    go_to_backup()
    follow(rig, False)
    return resume(rig, revision)


main(way_back, restore)
