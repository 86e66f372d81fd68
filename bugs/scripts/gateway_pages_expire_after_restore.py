"""Right: in front of kube-apiserver "a later page from before the window is passed on" (kubernetes.md, How far back a watch resumes).

Tidemark's store is restored from a backup as the manual says, while kube-apiserver and the cache keep running. A list that begins
afterwards, wholly in the new history, asks for its second page once the cache's window has moved on. kube-apiserver can still serve it.
CONTROL=1 restarts the store without a restore.
"""

from urllib.parse import quote

from rig import *

MAPS = f"{DEFAULT}/configmaps"


def check(rig):
    rig.cache_flags = ("--window-age", "2s")
    rig.start_store()
    rig.start_api()
    rig.grant_cache_rights()
    rig.start_cache()
    for i in range(4):
        rig.write(MAPS, {"metadata": {"name": f"c{i}"}})
    rig.settle(MAPS)

    rig.run(TIDEMARK, "backup", "backup", "--endpoints", STORE_URL)
    rig.kill(rig.store)
    if os.environ.get("CONTROL") != "1":
        shutil.rmtree(rig.dir / "store")
        rig.run(TIDEMARK, "restore", "backup", "--data-dir", "store", "--members", f"store-1={STORE_URL}")
    rig.start_store()
    need(until(lambda: rig.call(API, MAPS, "POST", {"metadata": {"name": "later"}}).status in (201, 409), 30), "no write")
    need(until(lambda: rig.call(CACHE, MAPS).headers["Tidemark-Revision"], 40), "the cache does not list from memory")
    time.sleep(3)

    first = {port: rig.call(port, f"{MAPS}?limit=2") for port in (CACHE, API)}
    need(first[CACHE].headers["Tidemark-Revision"], "the first page did not come from memory")
    rig.write(MAPS, {"metadata": {"name": "meanwhile"}})
    time.sleep(6)
    second = {port: rig.call(port, f"{MAPS}?limit=2&continue={quote(it.json()['metadata']['continue'])}") for port, it in first.items()}
    need(second[API].status == 200, f"kube-apiserver gave {second[API].status} for its own second page")
    return [f"the second page got {second[CACHE].status}: {second[CACHE].json().get('message')}"] * (second[CACHE].status != 200)


main(check)
