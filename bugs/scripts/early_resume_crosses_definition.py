"""A watch that goes on from before a change of its collection's definition gets 410 (docs/collections.md, Changing a definition).

A declaration that changed pods is taken out of the collections, and the cache restarts. The store is paused for 2 s at that start,
and 150 clients resume within 3 s. `--commit-delay 50ms` stands for a disk that is not instant. CONTROL=1: the store is not paused.
"""

import threading
from concurrent.futures import ThreadPoolExecutor
from alone import *
from informer import apply

PODS = "/api/v1/pods"


def listed():
    status, body = get(FULL, PODS)
    need(status == 200, f"a list gave {status} {body[:200]}")
    answer = json.loads(body)
    return {it["metadata"]["name"] for it in answer["items"]}, answer["metadata"]["resourceVersion"]


def check(rig):
    store = rig.store("--commit-delay", "50ms")
    rig.put("/registry/moved/a/old", pod("old"))
    rig.put("/registry/pods/a/new", pod("new"))
    (rig.dir / "kinds.toml").write_text('[[collection]]\ngroup = ""\nplural = "pods"\nprefix = "moved"\n')
    cache = rig.cache(FULL, "--collections", "kinds.toml")
    names, revision = listed()
    need(names == {"old"}, f"the first list has {names}")
    cache.terminate()
    cache.wait()
    (rig.dir / "kinds.toml").write_text("")
    apply(rig, "kinds.toml", "--drop", "pods")
    if os.environ.get("CONTROL") != "1":
        store.send_signal(signal.SIGSTOP)
        threading.Timer(2, store.send_signal, [signal.SIGCONT]).start()
    rig.spawn(FULL, "cache", "--upstream", url(STORE))
    need(until(lambda: get(FULL, "/livez")[0] == 200, 10), "the cache does not listen")
    path = f"{PODS}?watch=true&allowWatchBookmarks=true&timeoutSeconds=8&resourceVersion={revision}"
    with ThreadPoolExecutor(150) as pool:
        resumes = [time.sleep(0.02) or pool.submit(get, FULL, path) for _ in range(150)]
    bodies = [body for status, body in (it.result() for it in resumes) if status == 200]
    need(bodies, "no resume was answered")
    crossed = [body for body in bodies if b"BOOKMARK" in body and b'"ERROR"' not in body]
    if not crossed:
        return []
    last = json.loads(crossed[0].splitlines()[-1])["object"]["metadata"]["resourceVersion"]
    again = get(FULL, f"{PODS}?watch=true&timeoutSeconds=1&resourceVersion={last}")
    return [
        f"{len(crossed)} of {len(bodies)} resumes got bookmarks and no 410, and the next resume {again}: they hold {sorted(names)}, and a list gives {sorted(listed()[0])}"
    ]


main(check)
