"""Right: "If etcd is restored without those, a running cache notices ... It starts over, and refuses older resumes" (guarantees.md),
also for what it passes on to kube-apiserver.

etcd is restored with no flags, and kube-apiserver is restarted. The cache is paused meanwhile, so that the new history has passed a
client's revision when the cache notices. That client follows events, which are passed on. Its resume must get 410.
The case `page` asks for the second page of a list that began before the restore. It needs no pause.
PAUSE=0 leaves only the pause out, which is a race. CONTROL=1 lets the cache notice before the new writes in `resume`, and leaves the restore out of `page`.
"""

from urllib.parse import quote

from rig import *

EVENTS, MAPS = f"{DEFAULT}/events", f"{DEFAULT}/configmaps"
IS_CONTROL = os.environ.get("CONTROL") == "1"


def create(rig, prefix, count):
    for i in range(count):
        rig.write(EVENTS, {"metadata": {"name": f"{prefix}{i:02}"}, "involvedObject": {"namespace": "default"}})


def names(answer):
    return {it["metadata"]["name"] for it in answer.json()["items"]}


def restore(rig):
    rig.kill(rig.api, rig.etcd)
    shutil.rmtree(rig.dir / "etcd")
    peer = f"http://127.0.0.1:{PEER}"
    place = ("--data-dir", "etcd", "--initial-cluster", f"default={peer}", "--initial-advertise-peer-urls", peer)
    rig.run(TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", *place)
    rig.start_etcd()
    rig.start_api()


def wait_until_noticed(rig):
    need(until(lambda: "starting over" in (rig.dir / "cache.log").read_text(), 30), "the cache did not notice")
    need(until(lambda: rig.call(CACHE, MAPS).headers["Tidemark-Revision"], 30), "the cache does not list again")


def begin(rig):
    rig.start()
    rig.etcdctl("snapshot", "save", "backup")
    create(rig, "lost", 40)
    need(rig.call(CACHE, MAPS).status == 200, "the cache does not list")


def resume(rig):
    begin(rig)
    listed = rig.call(CACHE, EVENTS)
    held, revision = names(listed), listed.json()["metadata"]["resourceVersion"]
    if not IS_CONTROL and os.environ.get("PAUSE") != "0":
        rig.cache.send_signal(signal.SIGSTOP)
    restore(rig)
    if IS_CONTROL:
        wait_until_noticed(rig)
    create(rig, "new", 70)
    rig.cache.send_signal(signal.SIGCONT)
    wait_until_noticed(rig)
    answer = rig.call(CACHE, f"{EVENTS}?watch=1&timeoutSeconds=2&resourceVersion={revision}")
    if b'"code":410' in answer.body:
        return []
    need(answer.status == 200, f"the resume got {answer.status}")
    held |= {json.loads(line)["object"]["metadata"]["name"] for line in answer.body.splitlines()}
    there = names(rig.call(API, EVENTS))
    lost = f"the client keeps {len(held - there)} objects that are gone, and never gets {len(there - held)}"
    return [f"the resume from {revision} was served: {lost}"] * (held != there)


def page(rig):
    begin(rig)
    first = rig.call(CACHE, f"{EVENTS}?limit=10")
    whole = names(rig.call(CACHE, EVENTS))
    if not IS_CONTROL:
        restore(rig)
        wait_until_noticed(rig)
    create(rig, "new", 70)
    second = rig.call(CACHE, f"{EVENTS}?limit=500&continue={quote(first.json()['metadata']['continue'])}")
    if second.status == 410:
        return []
    need(second.status == 200, f"the second page got {second.status}")
    got = names(first) | names(second)
    return [f"one list has {len(got & whole)} of the old history's {len(whole)} objects, and {len(got - whole)} of the new one"] * (
        got != whole
    )


main(resume, page)
