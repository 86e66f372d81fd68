"""Clients can never take the descriptors that a cache needs itself, and a full cache still serves.

A cache may open 1,024 files. One client opens 1,000 watch streams on one connection, each for a key outside --prefix. Some may
be refused. The cache must still answer /livez on a new connection, and must live when it is asked for a late page of a list.
CONTROL=1 watches a key inside --prefix.
"""

import resource

from bulk import *

KEY = "/registry/k" if os.environ.get("CONTROL") else "/other/k"


def check(rig):
    rig.store()
    for name in "ab":
        rig.put(f"/registry/pods/default/{name}", pod(name))
    argv = [
        TIDEMARK,
        "cache",
        "--upstream",
        url(STORE),
        "--listen",
        f"127.0.0.1:{FULL}",
        "--etcd-listen",
        f"127.0.0.1:{FULL2}",
        "--window-age",
        "1s",
    ]
    with open(rig.dir / f"{FULL}.log", "wb") as log:
        cache = subprocess.Popen(argv, stdout=log, stderr=log, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024)))
    rig.processes.append(cache)
    rig.ready(FULL)
    pager = h2lite.Client(FULL)
    first = pager.open("/api/v1/pods?limit=1")
    need(until(lambda: first.ending, 5), "the first page did not come")
    for _ in range(4):
        rig.put("/registry/pods/default/b", pod("b"))
        time.sleep(0.8)

    watcher = h2lite.Client(FULL2)
    watches = [call(watcher, "Watch/Watch", field(1, field(1, KEY)), ends=False) for _ in range(1000)]
    until(lambda: all(it.body or it.ending for it in watches), 15)
    # Each waits for the one before, so that no descriptor is left over from a failed attempt.
    for _ in range(20):
        watches.append(call(watcher, "Watch/Watch", field(1, field(1, KEY)), ends=False))
        until(lambda: watches[-1].body or watches[-1].ending, 2)
    files, live = len(os.listdir(f"/proc/{cache.pid}/fd")), get(FULL, "/livez", 5)[0]
    second = pager.open("/api/v1/pods?limit=1&continue=" + json.loads(first.body)["metadata"]["continue"])
    until(lambda: second.ending, 20)
    until(lambda: cache.poll() is not None, 2)
    said = [line[:120] for line in (rig.dir / f"{FULL}.log").read_text().splitlines() if "runtime can be made" in line]
    print(
        f"{sum(not it.ending for it in watches)} watches are open; {files} files; /livez: {live}; the late page {second.ending}; exit code {cache.poll()}",
        *said,
    )
    return ["/livez got no answer"] * (live != 200) + ["a late page aborted the cache"] * (cache.poll() is not None)


main(check)
