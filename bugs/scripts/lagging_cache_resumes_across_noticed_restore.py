"""Right: "If etcd is restored without those, a running cache notices ... While etcd uses the lost revisions again, it serves a watch ...
at one of those only on the connection that read it" (guarantees.md, What the promises rest on).

The cache is cut off from etcd for the old history's last three writes. A client lists after those at kube-apiserver, as it could at another
cache. etcd is restored with no flags, and the cache notices. The client's resume, which is answered from memory, must get 410.
CONTROL=1 leaves the cut out.
"""

from contextlib import suppress

from rig import *

MAPS = f"{DEFAULT}/configmaps"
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
        rig.write(MAPS, {"metadata": {"name": f"{prefix}{i:02}"}})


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


def list_maps(rig):
    listed = rig.call(API, MAPS)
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


def judge_resume(rig, held, revision):
    answer = rig.call(CACHE, f"{MAPS}?watch=1&timeoutSeconds=2&resourceVersion={revision}")
    if b'"code":410' in answer.body:
        return []
    need(answer.status == 200, f"the resume got {answer.status}")
    need(answer.headers["Tidemark-Revision"], "the resume was passed on")
    held |= {json.loads(line)["object"]["metadata"]["name"] for line in answer.body.splitlines()}
    there = list_maps(rig)[0]
    lost = f"the client keeps {len(held - there)} objects that are gone, and never gets {len(there - held)}"
    return [f"the resume from {revision} was served: {lost}"] * (held != there)


def check(rig):
    with Link() as link:
        begin(rig)
        rig.settle(MAPS)
        link.is_cut = not IS_CONTROL
        create(rig, "last", 3)
        held, revision = list_maps(rig)
        if IS_CONTROL:
            rig.settle(MAPS)
        rig.kill(rig.etcd)
        link.heal()
        restore(rig)
        wait_until_noticed(rig)
        create(rig, "new", 50)
        return judge_resume(rig, held, revision)


main(check)
