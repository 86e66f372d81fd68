"""A client that resumes from a revision of an earlier history must be told "too old", also if the clock is behind that history.

An earlier history began an hour ahead of this clock, as after a restore on a machine whose clock was wrong. A client has one of its revisions.
The same backup is then restored with no --revision (`restore`), or the store is wiped (`wipe`). The client resumes over HTTP and over etcd's API.
CONTROL=1 begins the earlier history from the clock.
"""

from etcdrig import Kv
from alone import *


def check(rig):
    def found(*flags, backup=True):
        shutil.rmtree(rig.dir / "store")
        rig.founder.expect_new_store()
        argv = [TIDEMARK, "restore", "backup", "--data-dir", "store", "--members", f"store-1={url(STORE)}", *map(str, flags)]
        if backup and subprocess.run(argv, cwd=rig.dir, capture_output=True).returncode:
            return None
        # A lone store that is ahead of the clock must be told where to start.
        return rig.store(*["--first-revision", flags[1] + 10] if flags else [])

    store, faults = rig.store(), []
    rig.put("/registry/pods/ns/kept", pod("kept"))
    rig.client("backup", "backup")
    rig.kill(store)
    for case in ("restore", "wipe"):
        store = found(*[] if os.environ.get("CONTROL") else ["--revision", time.time_ns() // 1000 + 3600_000_000])
        if not store:
            return []
        seen = rig.put("/registry/pods/ns/lost", pod("lost"))
        rig.kill(store)
        if not (store := found(backup=case == "restore")):
            (rig.dir / "store").mkdir(exist_ok=True)
            continue
        cache, watcher = rig.cache(FULL), Kv(STORE, 4)
        created = watcher.watch("/registry/", seen + 1)
        written = rig.put("/registry/pods/ns/new", pod("new"))
        told = get(FULL, f"/api/v1/pods?watch=1&timeoutSeconds=5&resourceVersion={seen}")[1]
        print(f"  {case}: the revision moved by {written - seen:,}; the HTTP watch got {'410' if b'410' in told else told[:100]}")
        faults += [f"{case}: an HTTP watch got no 410"] * (b"410" not in told)
        try:
            created is None or created[4] or watcher.receive()
        except TimeoutError:
            faults.append(
                f"{case}: the revision went back by {seen - written:,}, and an etcd watch got neither the next write nor an error"
            )
        rig.kill(cache, store)
    return faults


main(check)
