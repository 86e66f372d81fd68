"""A watch that goes on from a revision that was served under another --prefix gets 410 (docs/collections.md, "Changing a definition").

In a rolling change of --prefix, a client gets one pod at the restarted cache, and watches it from its resourceVersion at the other.
CONTROL=1: the change is made by --collections instead of --prefix.
"""

from alone import *
from informer import apply, faults_of_resume, listed, move

WEB = "/api/v1/namespaces/a/pods?fieldSelector=metadata.name=web"
CONTROL = os.environ.get("CONTROL") == "1"


def check(rig):
    rig.store()
    rig.put("/registry/pods/a/other", pod("other"))
    rig.put("/registry/moved/a/web" if CONTROL else "/moved/pods/a/web", pod("web"))
    (rig.dir / "moved.toml").write_text('[[collection]]\nplural = "pods"\nprefix = "moved"\n')
    rig.cache(FULL)
    need(listed(FULL, WEB), "the first list was refused")
    apply(rig, "moved.toml", "--drop", "pods") if CONTROL else move(rig, "/registry/", "/moved/")
    rig.cache(FULL2, *(("--collections", "moved.toml") if CONTROL else ("--prefix", "/moved/")))
    time.sleep(7)
    status, body = get(FULL2, "/api/v1/namespaces/a/pods/web")
    need(status == 200, f"the get gave {status}")
    return faults_of_resume("a watch from the get", FULL, WEB, ({"web"}, json.loads(body)["metadata"]["resourceVersion"]))


main(check)
