"""Right: "During an upgrade, or a change of feature gates, clients may hold objects of either form. [...] Informers relist once if any
object of their resource differs" (docs/kubernetes-operations.md), and so end with what a list gives.

A cache names two kube-apiservers. The second restarts with a gate that gives stateful sets a new default. No kind moves there, so those
defaults are never recorded, but forwarded lists go there in turn. An informer lists as client-go does, in pages, with a selector on
metadata.namespace, which is always forwarded. It then watches from memory.
  rolled-back: the second kube-apiserver loses the gate again.
  superseded:  both move on to a third set of gates, which shows stateful sets as the first did. 0.7.0 relists here.
  completed:   the upgrade goes through, but the old kube-apiserver has crashed once in the middle, and come back as it was.
  restarted-cache: as the first, with a canary of 1.37. The cache is restarted, and the informer lists PAUSE seconds (0) after it is ready.
CONTROL=1 leaves out the page size, so that the list comes from memory.
"""

from rig import *

SETS, ALL = "/apis/apps/v1/namespaces/default/statefulsets", "/apis/apps/v1/statefulsets?fieldSelector=metadata.namespace%3Ddefault"
APIS = [API, BASE + 6]
OLD, CANARY = "MaxUnavailableStatefulSet=false", "MaxUnavailableStatefulSet=true"
THIRD = OLD + ",ContextualLogging=false"


def rolled_back(rig, last=OLD, fault=None):
    def api(node, gates):
        argv = rig.api_argv(APIS[node])
        if fault == "cache" and gates == CANARY:
            argv[0] = TOOLS / "kubernetes-1.37/kube-apiserver"
        process = rig.spawn("api", *argv, f"--feature-gates={gates}")
        rig.wait_ready("api", process, lambda: rig.call(APIS[node], "/readyz"))
        return process

    def form(answer):
        return answer.json()["items"][0]["spec"]["updateStrategy"]

    rig.start_etcd()
    apis = [api(0, OLD)]
    rig.grant_cache_rights()
    rig.cache_flags = ("--apiservers", ",".join(f"https://127.0.0.1:{port}" for port in APIS))
    rig.start_cache()
    template = {"metadata": {"labels": {"a": "b"}}, "spec": {"containers": [{"name": "c", "image": "i"}]}}
    rig.write(SETS, {"metadata": {"name": "s"}, "spec": {"selector": {"matchLabels": {"a": "b"}}, "template": template}})
    need(until(lambda: rig.call(CACHE, SETS).headers["Tidemark-Revision"], 30), "no list from memory")
    old = form(rig.call(API, SETS))
    apis.append(api(1, CANARY))
    need(form(rig.call(APIS[1], SETS)) != old, "the gate changed nothing")
    time.sleep(8)

    if last == CANARY:
        rig.kill(apis[0])
        need(until(lambda: (it := rig.call(CACHE, SETS)).status == 200 and form(it) != old, 30), "the kind has not moved")
        apis[0] = api(0, OLD)
        time.sleep(5)
    final = form(rig.call(APIS[last == CANARY], SETS))

    if fault == "cache":
        rig.kill(rig.cache)
        rig.start_cache()
        time.sleep(float(os.environ.get("PAUSE", "0")))

    # Of several informers, this is one whose list went to the build that will go.
    for _ in range(20):
        listed = rig.call(CACHE, ALL + "&limit=500" * (os.environ.get("CONTROL") != "1"))
        if form(listed) != final:
            break
    held, revision = form(listed), listed.json()["metadata"]["resourceVersion"]
    print(f"  listed at {revision}, by {'memory' if listed.headers['Tidemark-Revision'] else 'forwarding'}: {held}")

    if last != CANARY:
        rig.kill(apis[1])
        api(1, last)
    if last != OLD:
        time.sleep(3)
        rig.kill(apis[0])
        api(0, last)
    end, from_memory = time.monotonic() + 25, 0
    while time.monotonic() < end:
        answer = rig.call(CACHE, f"{ALL}&watch=1&allowWatchBookmarks=true&timeoutSeconds=3&resourceVersion={revision}")
        if b'"code":410' in answer.body:
            return []
        from_memory += answer.status == 200
        for line in answer.body.splitlines() if answer.status == 200 else []:
            revision = json.loads(line)["object"]["metadata"]["resourceVersion"]
        time.sleep(0.2)
    need(from_memory, "no resume was answered")
    now = [form(rig.call(port, SETS)) for port in (*APIS, CACHE)]
    need(now == [final] * 3, "the servers differ")
    return [f"no resume got 410; the informer, now at {revision}, holds {held}, and every server lists {final}"] * (held != final)


def superseded(rig):
    return rolled_back(rig, THIRD)


def completed(rig):
    return rolled_back(rig, CANARY)


def restarted_cache(rig):
    return rolled_back(rig, fault="cache")


main(rolled_back, superseded, completed, restarted_cache)
