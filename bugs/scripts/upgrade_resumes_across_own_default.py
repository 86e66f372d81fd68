"""Right: across an upgrade, a client that lists and then follows its watch holds what a list gives, or is told 410.

A field has a fallback and a default of its own. The fallback has neither, so the changelog does not name this case. The only cache is upgraded
from 0.5.0 ($RELEASED), and the --collections file does not change. CONTROL=1: the cache begins with this release.
"""

import os

from alone import TIDEMARK
from etcdrig import *
from informer import faults_of_resume, listed

FIRST = TIDEMARK if os.environ.get("CONTROL") == "1" else Path(os.environ["RELEASED"]).resolve()
TASKS = "/apis/e.com/v1/tasks?fieldSelector=spec.queue%3Dbatch"
FILE = """[[collection]]
group = "e.com"
version = "v1"
kind = "Task"
plural = "tasks"
selectable = ["spec.queue", "spec.class"]
fallbacks = { "spec.queue" = "spec.class" }
defaults = { "spec.queue" = "batch" }
"""


def check(rig):
    rig.store()
    (rig.dir / "tasks.toml").write_text(FILE)
    kv = Kv(STORE)
    kv.put("/registry/e.com/tasks/d/a", '{"metadata":{"name":"a"},"spec":{"queue":""}}')
    kv.put("/registry/e.com/tasks/d/b", '{"metadata":{"name":"b"},"spec":{"class":""}}')
    first = launch(rig, FULL, FIRST, "cache", "--upstream", url(STORE), "--listen", f"127.0.0.1:{FULL}", "--collections", "tasks.toml")
    rig.ready(FULL)
    held = listed(FULL, TASKS)
    first.terminate(), first.wait()
    rig.cache(FULL, "--collections", "tasks.toml")
    kv.call("KV/DeleteRange", f1="/registry/e.com/tasks/d/a")
    return faults_of_resume("after the upgrade", FULL, TASKS, held)


main(check)
