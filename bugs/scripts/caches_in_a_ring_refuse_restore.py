"""Two caches that name each other and the store's one member must follow its restore, as a cache that names only the member does.

They get 30 s. After that each is restarted in turn, to show what it takes. CONTROL=1 has them name only the member.
"""

from etcdrig import SIDE, SIDE2, names
from alone import *


def check(rig):
    def start(port):
        own, other = (SIDE, SIDE2) if port == FULL else (SIDE2, SIDE)
        upstream = url(STORE) if os.environ.get("CONTROL") else url(other, STORE)
        return rig.spawn(port, "cache", "--upstream", upstream, "--etcd-listen", f"127.0.0.1:{own}")

    store = rig.store()
    rig.put("/registry/pods/ns/kept", pod("kept"))
    rig.client("backup", "backup")
    caches = {port: start(port) for port in (FULL, FULL2)}
    rig.put("/registry/pods/ns/lost", pod("lost"))
    if not until(lambda: all(names(port, timeout=3) == ["kept", "lost"] for port in caches), 20):
        need(any(cache.poll() is not None for cache in caches.values()), "the caches did not fill")
        return []
    rig.kill(store)
    shutil.rmtree(rig.dir / "store")
    rig.run("restore", "backup", "--data-dir", "store", "--members", f"store-1={url(STORE)}")
    rig.store()
    serve = lambda seconds: until(lambda: all(names(port, timeout=3) == ["kept"] for port in caches), seconds, 0.5)
    if serve(30):
        return []
    answers = [get(port, "/api/v1/pods")[0] for port in caches]
    for port, cache in caches.items():
        rig.kill(cache)
        caches[port] = start(port)
        print(f"  after a restart of {port}: {'they serve' if serve(10) else 'they still refuse'}")
    return [f"30 s after the restore their lists get {answers}"]


main(check)
