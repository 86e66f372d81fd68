"""A pod is copied to another key with its metadata unchanged, and the copy is deleted. Nobody may be told that the original went.

While the copy exists it is a bad value, so a list that would hold it fails and names its key.
That is so in front of etcd. The store must refuse the copy.
"""

import json

from alone import FULL, STORE, begin, get, main
from etcdrig import Kv, etcd

COPIES = ("staging/db", "web/db-2")
VALUE = json.dumps({"metadata": {"namespace": "web", "name": "db"}, "spec": {"nodeName": "n1"}})


def check(rig):
    rig.store()
    faults = [f"the store takes {copy}" for copy in COPIES if Kv(STORE).call("KV/Put", f1=f"/registry/pods/{copy}", f2=VALUE)]
    etcd(rig)
    rig.cache(FULL)
    seen = rig.put("/registry/pods/web/db", VALUE)
    for copy in COPIES:
        Kv(rig.stores[0]).put(f"/registry/pods/{copy}", VALUE)
        status, body = get(FULL, "/api/v1/pods")
        if status != 500 or copy.encode() not in body:
            faults.append(f"a list that holds {copy} gives {status}")
        rig.client("delete", "--force", f"/registry/pods/{copy}")
        with begin(FULL, f"/api/v1/pods?watch=1&timeoutSeconds=2&resourceVersion={seen}") as watch:
            events = [json.loads(line) for line in watch] if watch.status == 200 else []
        deleted = [event["object"]["metadata"] for event in events if event["type"] == "DELETED"]
        if any((meta["namespace"], meta["name"]) == ("web", "db") for meta in deleted):
            faults.append(f"deleting {copy} told a watcher that web/db was deleted")
        seen = rig.put("/registry/pods/web/db", VALUE)
    return faults


main(check)
