"""Right: an edge's lists equal the store at their revision, also after `tidemark collections apply`.

Tasks of one node come and go, and clients list them at an edge, while a field is added to their kind and taken away again.
CONTROL=1 adds and takes away another kind instead.
"""

import random
import threading

from alone import EDGE
from etcdrig import *

KEYS, PATH = "/registry/tasks/d/", "/apis/example.com/v1/tasks?fieldSelector=spec.nodeName%3Dn1"
TASKS = (
    '[[collection]]\ngroup = "example.com"\nversion = "v1"\nkind = "Task"\nplural = "tasks"\nprefix = "tasks"\nowner = "spec.nodeName"\n'
)
MORE = '[[collection]]\ngroup = "apps"\nplural = "deployments"\n' if os.environ.get("CONTROL") == "1" else 'selectable = ["spec.queue"]\n'


def apply(rig, text):
    (rig.dir / "kinds.toml").write_text(text)
    rig.run("collections", "apply", "kinds.toml", "--endpoints", url(STORE))


def write(done):
    kv, n = Kv(STORE), 0
    while not done.is_set():
        n += 1
        kv.put(f"{KEYS}t{n}", pod(f"t{n}"))
        kv.call("KV/DeleteRange", f1=f"{KEYS}t{n - 5}")


def read(done, lists):
    while not done.wait(random.uniform(0, 0.02)):
        status, body = get(EDGE, PATH)
        if status == 200:
            lists.append(json.loads(body))


def check(rig):
    rig.store()
    apply(rig, TASKS)
    rig.cache(EDGE, "--edge")
    done, lists = threading.Event(), []
    threads = [threading.Thread(target=write, args=(done,))] + [threading.Thread(target=read, args=(done, lists)) for _ in range(8)]
    for thread in threads:
        thread.start()
    try:
        for n in range(40):
            apply(rig, TASKS + MORE * (n % 2))
            count = len(lists)
            need(until(lambda count=count: len(lists) > count + 60, 30), "the edge does not serve again")
    finally:
        done.set()
    for thread in threads:
        thread.join()
    kv, wrong = Kv(STORE), []
    for answer in lists:
        revision = int(answer["metadata"]["resourceVersion"])
        stored = [it[1].decode().removeprefix(KEYS) for it in kv.call("KV/Range", f1=KEYS, f2=end_of(KEYS), f4=revision).each(2)]
        if stored != (listed := [it["metadata"]["name"] for it in answer["items"]]):
            wrong.append(f"{listed} where the store had {stored}")
    return [f"{len(wrong)} of {len(lists)} lists were wrong, as in {wrong[0]}"] if wrong else []


main(check)
