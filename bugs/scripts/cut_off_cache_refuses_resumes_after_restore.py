"""Right: while a cache cannot reach the store, it passes reads on to kube-apiserver, also long after a restore.

etcd is restored, the cache notices, and the operator accepts that. Then the cache alone is cut off from etcd. A client lists through it,
and resumes from that revision on another connection, as an informer does whose connection has broken. CONTROL=1 leaves the restore out.
"""

from contextlib import suppress

from rig import *

EVENTS, MAPS = f"{DEFAULT}/events", f"{DEFAULT}/configmaps"
IS_CONTROL = os.environ.get("CONTROL") == "1"


class Link:
    """Leads from the port SPARE to etcd. While it is cut, it loses what it is sent."""

    def __init__(self):
        self.is_cut, self.sockets, self.server = False, [], socket.create_server(("127.0.0.1", SPARE))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with suppress(OSError):
            while near := self.server.accept()[0]:
                with suppress(OSError):
                    far = socket.create_connection(("127.0.0.1", STORE))
                    self.sockets += [near, far]
                    for ends in ((near, far), (far, near)):
                        threading.Thread(target=self.pump, args=ends, daemon=True).start()
                    continue
                near.close()

    def pump(self, source, target):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if not self.is_cut:
                    target.sendall(data)
        with suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def heal(self):
        for it in self.sockets * self.is_cut:
            with suppress(OSError):
                it.shutdown(socket.SHUT_RDWR)
        self.is_cut = False

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.server.shutdown(socket.SHUT_RDWR)
        self.server.close()


def create(rig, prefix, count):
    for i in range(count):
        rig.write(EVENTS, {"metadata": {"name": f"{prefix}{i:02}"}, "involvedObject": {"namespace": "default"}})


def names(answer):
    return {it["metadata"]["name"] for it in answer.json()["items"]}


def begin(rig):
    rig.lone_cache_argv = lambda: [TIDEMARK, "cache", "--upstream", f"http://127.0.0.1:{SPARE}", "--listen", f"127.0.0.1:{CACHE}"]
    # No other member can stand in for the one behind the link.
    rig.start_etcd("--advertise-client-urls", f"http://127.0.0.1:{SPARE}")
    rig.start_api()
    rig.grant_cache_rights()
    rig.start_cache()
    rig.settle(MAPS)
    rig.etcdctl("snapshot", "save", "backup")
    create(rig, "lost", 20)


def list_events(rig):
    listed = rig.call(CACHE, EVENTS)
    need(listed.status == 200, f"the list got {listed.status}")
    return names(listed), listed.json()["metadata"]["resourceVersion"]


def restore(rig):
    rig.kill(rig.api, rig.etcd)
    shutil.rmtree(rig.dir / "etcd")
    peer = f"http://127.0.0.1:{PEER}"
    place = ("--data-dir", "etcd", "--initial-cluster", f"default={peer}", "--initial-advertise-peer-urls", peer)
    rig.run(TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", *place)
    rig.start_etcd("--advertise-client-urls", f"http://127.0.0.1:{SPARE}")
    rig.start_api()


def wait_until_noticed(rig):
    need(until(lambda: "starting over" in (rig.dir / "cache.log").read_text(), 30), "the cache did not notice")
    need(until(lambda: rig.call(CACHE, MAPS).headers["Tidemark-Revision"], 30), "the cache does not list again")


def resume(rig):
    create(rig, f"at{time.time_ns()}-", 1)
    answer = rig.call(CACHE, f"{EVENTS}?watch=1&timeoutSeconds=1&resourceVersion={list_events(rig)[1]}")
    return answer.status == 200 and b'"code":4' not in answer.body, answer


def check(rig):
    with Link() as link:
        begin(rig)
        if not IS_CONTROL:
            restore(rig)
            wait_until_noticed(rig)
            rig.accept_restore()
        need(until(lambda: resume(rig)[0], 180, 3), "resumes are refused before the cut")
        link.is_cut = True
        time.sleep(12)
        tries = [resume(rig) for _ in range(5)]
        last = tries[-1][1]
        return [f"5 of 5 resumes were refused during the cut: {last.status} {last.body[:250]!r}"] * (not any(it[0] for it in tries))


main(check)
