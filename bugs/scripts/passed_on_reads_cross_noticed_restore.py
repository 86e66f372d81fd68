"""Right: "If etcd is restored without those, a running cache notices ... It starts over, and refuses older resumes. While etcd uses the lost
revisions again, it serves a watch, a later page or an etcd read at one of those only on the connection that read it" (guarantees.md).

etcd is restored with no flags, kube-apiserver is restarted, and the cache notices. A client of events, which are passed on, listed
through that cache before. It must get 410, or end with the right objects.

- below: the cache is cut off from etcd during the restore, and notices only once the new history has passed the client's revision.
- above: the cache is cut off from etcd for the old history's last writes, and notices the restore at once.
- page: the client asks for its list's second page. There is no cut.

CONTROL=1 leaves the cut out, and in `page` the restore.
"""

from contextlib import suppress
from urllib.parse import quote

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


def judge_resume(rig, held, revision):
    answer = rig.call(CACHE, f"{EVENTS}?watch=1&timeoutSeconds=2&resourceVersion={revision}")
    if b'"code":410' in answer.body:
        return []
    need(answer.status == 200, f"the resume got {answer.status}")
    held |= {json.loads(line)["object"]["metadata"]["name"] for line in answer.body.splitlines()}
    there = list_events(rig)[0]
    lost = f"the client keeps {len(held - there)} objects that are gone, and never gets {len(there - held)}"
    return [f"the resume from {revision} was served: {lost}"] * (held != there)


def below(rig):
    with Link() as link:
        begin(rig)
        held, revision = list_events(rig)
        rig.settle(MAPS)
        link.is_cut = not IS_CONTROL
        restore(rig)
        if IS_CONTROL:
            wait_until_noticed(rig)
        create(rig, "new", 50)
        link.heal()
        wait_until_noticed(rig)
        return judge_resume(rig, held, revision)


def above(rig):
    with Link() as link:
        begin(rig)
        rig.settle(MAPS)
        link.is_cut = not IS_CONTROL
        create(rig, "last", 3)
        held, revision = list_events(rig)
        if IS_CONTROL:
            rig.settle(MAPS)
        rig.kill(rig.etcd)
        link.heal()
        restore(rig)
        wait_until_noticed(rig)
        create(rig, "new", 50)
        return judge_resume(rig, held, revision)


def page(rig):
    with Link():
        begin(rig)
        first, whole = rig.call(CACHE, f"{EVENTS}?limit=10"), list_events(rig)[0]
        rig.settle(MAPS)
        if not IS_CONTROL:
            restore(rig)
            wait_until_noticed(rig)
        create(rig, "new", 50)
        second = rig.call(CACHE, f"{EVENTS}?limit=500&continue={quote(first.json()['metadata']['continue'])}")
        if second.status == 410:
            return []
        need(second.status == 200, f"the second page got {second.status}")
        got = names(first) | names(second)
        mixed = f"one list has {len(got & whole)} of the old history's {len(whole)} objects, and {len(got - whole)} of the new one"
        return [mixed] * (got != whole)


main(below, above, page)
