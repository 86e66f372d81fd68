"""A client that lists and then only watches ends up with what a new list gives, or is told "too old" (collections.md: Changing a definition).

The store reaches its quota just after a field has been given another path. One cache has an open watch from before that. It is stopped,
and its client resumes at the other. CONTROL=1: the store has room.
"""

import threading

from alone import *
from etcdrig import Kv
from informer import apply

KIND = '[[collection]]\ngroup = "example.com"\nversion = "v1"\nkind = "Task"\nplural = "tasks"\nowner = "host"\npaths = {{ host = "{}.host" }}\n'
PATH = "/apis/example.com/v1/tasks?fieldSelector=host=n1"
WATCH = PATH + "&watch=true&allowWatchBookmarks=true&resourceVersion="


def listed(conn):
    def ask():
        conn.request("GET", PATH)
        answer = conn.getresponse()
        body = answer.read()
        return answer.status == 200 and json.loads(body)

    need(answer := until(ask, 15), "no list")
    return {it["metadata"]["name"] for it in answer["items"]}, answer["metadata"]["resourceVersion"]


class Client:
    def __init__(self, port):
        conn = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
        self.names, self.revision = listed(conn)
        self.is_expired = False
        conn.request("GET", WATCH + self.revision)
        self.thread = threading.Thread(target=self.follow, args=(conn.getresponse(),), daemon=True)
        self.thread.start()

    def follow(self, watch):
        need(watch.status == 200, f"a watch gave {watch.status}")
        for event in map(json.loads, watch):
            if event["type"] == "ERROR":
                self.is_expired = True
                return
            self.revision = event["object"]["metadata"]["resourceVersion"]
            if event["type"] != "BOOKMARK":
                (self.names.discard if event["type"] == "DELETED" else self.names.add)(event["object"]["metadata"]["name"])


def check(rig):
    rig.store("--quota-bytes", "1MiB")
    for part in ("spec", "status"):
        (rig.dir / f"{part}.toml").write_text(KIND.format(part))
    for name, spec, status in (("one", "n1", "n2"), ("two", "n2", "n1")):
        rig.put(f"/registry/example.com/tasks/a/{name}", json.dumps({"spec": {"host": spec}, "status": {"host": status}}))
    caches = {FULL: rig.cache(FULL, "--collections", "spec.toml")}
    clients = {FULL: Client(FULL)}
    apply(rig, "status.toml")
    caches[FULL2] = rig.cache(FULL2, "--collections", "status.toml")
    clients[FULL2] = Client(FULL2)
    kv, size, number = Kv(STORE), 1 << 18, 0
    while size and not os.environ.get("CONTROL"):
        number += 1
        size //= 1 if kv.call("KV/Put", f1=f"/f/{number}", f2=os.urandom(size)) else 2
    while not os.environ.get("CONTROL") and kv.call("KV/Put", f1="/f/1", f2=b"x" + kv.call("KV/Range", f1="/f/1").each(2)[0][5]):
        pass
    until(lambda: any(get(port, PATH)[0] == 429 for port in caches), 25, 0.2)
    left, kept = (FULL2, FULL) if get(FULL2, PATH)[0] == 429 else (FULL, FULL2)
    time.sleep(1)
    caches[left].terminate()
    client = clients[left]
    client.thread.join(10)
    need(not client.thread.is_alive(), "the watch did not end")
    if not client.is_expired:
        client.follow(begin(kept, WATCH + client.revision + "&timeoutSeconds=3"))
    right, _ = listed(http.client.HTTPConnection("127.0.0.1", kept))
    is_wrong = not client.is_expired and client.names != right
    return [f"the resume was served, so the client holds {sorted(client.names)} where a list gives {sorted(right)}"] * is_wrong


main(check)
