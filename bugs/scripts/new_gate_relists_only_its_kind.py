"""After kube-apiserver restarts with a gate that gives stateful sets a new default, only their informers have to list again.

It is the twin of patch_release_relists_fleet, which a cache could pass by guessing from the version. Here the version stays the same.
The cache keeps running, or in the second case is stopped and started together with kube-apiserver.
"""

from rig import *

MAPS, SETS = f"{DEFAULT}/configmaps", "/apis/apps/v1/namespaces/default/statefulsets"
GATE = "--feature-gates=MaxUnavailableStatefulSet="


def running(rig, restarts_cache=False):
    def listed(path):
        answer = until(lambda: (it := rig.call(CACHE, path)).headers["Tidemark-Revision"] and it, 30)
        need(answer, f"no list of {path} from memory")
        return answer.json()

    def resume(path):
        """Follows for 2 s. The informer has no revision after a 410."""
        answer = rig.call(CACHE, f"{path}?watch=1&allowWatchBookmarks=true&timeoutSeconds=2&resourceVersion={revisions[path]}")
        for event in map(json.loads, answer.body.splitlines() if answer.status == 200 else []):
            if event["type"] != "ERROR":
                revisions[path] = event["object"]["metadata"]["resourceVersion"]
            elif event["object"]["code"] == 410:
                del revisions[path]

    rig.start(GATE + "false")
    template = {"metadata": {"labels": {"a": "b"}}, "spec": {"containers": [{"name": "c", "image": "i"}]}}
    rig.write(SETS, {"metadata": {"name": "s"}, "spec": {"selector": {"matchLabels": {"a": "b"}}, "template": template}})
    rig.write(MAPS, {"metadata": {"name": "kept"}, "data": {"a": "b"}})
    before = {path: listed(path) for path in (MAPS, SETS)}
    revisions = {path: it["metadata"]["resourceVersion"] for path, it in before.items()}
    rig.kill(rig.api)
    if restarts_cache:
        rig.cache.terminate()
        rig.cache.wait(30)
    rig.api_flags = (GATE + "true",)
    rig.start_api()
    if restarts_cache:
        rig.start_cache()
    end = time.monotonic() + 20
    while time.monotonic() < end:
        for path in list(revisions):
            resume(path)
        time.sleep(0.2)

    need(listed(MAPS)["items"] == before[MAPS]["items"], "the config maps have changed")
    need(listed(SETS)["items"] != before[SETS]["items"], "the gate changed nothing")
    faults = ["the informer of stateful sets got no 410, and keeps the old form"] * (SETS in revisions)
    return faults + ["the informer of config maps got 410, though they are as before"] * (MAPS not in revisions)


def restarted(rig):
    return running(rig, restarts_cache=True)


main(running, restarted)
