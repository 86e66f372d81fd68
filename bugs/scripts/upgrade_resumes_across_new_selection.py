"""Right: the promises hold across an upgrade, so a client that lists and then follows its watch holds what a list gives, or is told 410.

The --collections file does not change. It gives a field a fallback that has a default. One of two caches has been upgraded. An informer lists at
the other, of 0.5.0 ($RELEASED), and resumes once that is upgraded too. CONTROL=1: both begin with this release.
ALONE=1 leaves the first cache out, and the resume is then refused.
Without $RELEASED, the informer begins with what that release lists: the one object.
"""

import os

from alone import TIDEMARK
from etcdrig import *
from informer import faults_of_resume, listed

FIRST = TIDEMARK if os.environ.get("CONTROL") == "1" else os.environ.get("RELEASED")
TASKS = "/apis/e.com/v1/tasks?fieldSelector=spec.queue!%3Dbatch"
FILE = """[[collection]]
group = "e.com"
version = "v1"
kind = "Task"
plural = "tasks"
selectable = ["spec.queue", "spec.class"]
fallbacks = { "spec.queue" = "spec.class" }
defaults = { "spec.class" = "batch" }
"""


def check(rig):
    rig.store()
    (rig.dir / "tasks.toml").write_text(FILE)
    if os.environ.get("ALONE") != "1":
        rig.cache(FULL2, "--collections", "tasks.toml")
    kv = Kv(STORE)
    held = {"a"}, kv.put("/registry/e.com/tasks/d/a", '{"metadata":{"name":"a"},"spec":{}}')
    if FIRST:
        flags = "--upstream", url(STORE), "--listen", f"127.0.0.1:{FULL}", "--collections", "tasks.toml"
        first = launch(rig, FULL, Path(FIRST).resolve(), "cache", *flags)
        rig.ready(FULL)
        held = listed(FULL, TASKS)
        first.terminate(), first.wait()
    rig.cache(FULL, "--collections", "tasks.toml")
    kv.call("KV/DeleteRange", f1="/registry/e.com/tasks/d/a")
    return faults_of_resume("after the upgrade", FULL, TASKS, held)


main(check)
