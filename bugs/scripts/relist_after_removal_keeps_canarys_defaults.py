"""Right: "During an upgrade, or a change of feature gates, clients may hold objects of either form. [...] Informers relist once if any
object of their resource differs" (docs/kubernetes-operations.md), and so end with what a list gives.

A canary kube-apiserver has a gate that gives stateful sets a new default. The first cache names both kube-apiservers, and follows the old one. A second
cache names only the canary, so its build is recorded. The canary is taken back: first its cache stops, and 5 s later the kube-apiserver.
Informers at the first cache, whose lists are forwarded, get 410 when the canary's build leaves the record, and list again PAUSE seconds (0) later.
They must end with the old form. CONTROL=1 has them wait 2 s before they list.
  only-forwarded: instead, one informer's forwarded list is the only read that the canary's cache gets. CONTROL=1 lists from its memory first.
"""

import contextlib

from rig import *

SETS, ALL = "/apis/apps/v1/namespaces/default/statefulsets", "/apis/apps/v1/statefulsets?fieldSelector=metadata.namespace%3Ddefault"
APIS, CACHE2 = [API, BASE + 6], BASE + 7
OLD, CANARY = "MaxUnavailableStatefulSet=false", "MaxUnavailableStatefulSet=true"
CONTROL = os.environ.get("CONTROL") == "1"
PAUSE = 2 if CONTROL else float(os.environ.get("PAUSE", "0"))
form = lambda answer: answer.json()["items"][0]["spec"]["updateStrategy"]


class Informer(threading.Thread):
    def __init__(self, rig, first=CACHE):
        super().__init__(daemon=True)
        self.rig, self.port, self.lists, self.resumes = rig, first, [], 0
        self.start()

    def run(self):
        with contextlib.suppress(FileNotFoundError):  # The rig has closed.
            self.inform()

    def inform(self):
        while True:
            if (listed := self.rig.call(self.port, ALL + "&limit=500")).status != 200:
                time.sleep(0.2)
                continue
            self.port, revision = CACHE, listed.json()["metadata"]["resourceVersion"]
            self.lists.append((revision, form(listed)))
            while True:
                answer = self.rig.call(CACHE, f"{ALL}&watch=1&allowWatchBookmarks=true&timeoutSeconds=4&resourceVersion={revision}")
                if b'"code":410' in answer.body:
                    break
                self.resumes += answer.status == 200
                for line in answer.body.splitlines() if answer.status == 200 else []:
                    revision = json.loads(line)["object"]["metadata"]["resourceVersion"]
                time.sleep(0.05)
            time.sleep(PAUSE)


def after_removal(rig, is_followed=True):
    def api(node, gates):
        process = rig.spawn("api", *rig.api_argv(APIS[node]), f"--feature-gates={gates}")
        rig.wait_ready("api", process, lambda: rig.call(APIS[node], "/readyz"))
        return process

    rig.start_etcd()
    api(0, OLD)
    rig.grant_cache_rights()
    argv = [f"127.0.0.1:{CACHE2}" if it == f"127.0.0.1:{CACHE}" else it for it in rig.cache_argv(rig.kubeconfig(APIS[1], "tidemark"))]
    rig.cache_flags = ("--apiservers", ",".join(f"https://127.0.0.1:{port}" for port in APIS[: 1 + is_followed]))
    rig.start_cache()
    template = {"metadata": {"labels": {"a": "b"}}, "spec": {"containers": [{"name": "c", "image": "i"}]}}
    rig.write(SETS, {"metadata": {"name": "s"}, "spec": {"selector": {"matchLabels": {"a": "b"}}, "template": template}})
    need(until(lambda: rig.call(CACHE, SETS).headers["Tidemark-Revision"], 30), "no list from memory")
    old, canary = form(rig.call(API, SETS)), api(1, CANARY)
    need(form(rig.call(APIS[1], SETS)) != old, "the gate changed nothing")
    second = rig.spawn("cache2", *argv, "--state-dir", "state2", "--apiservers", f"https://127.0.0.1:{APIS[1]}")
    rig.wait_ready("cache2", second, lambda: rig.call(CACHE2, "/readyz"))
    if is_followed or CONTROL:
        need(until(lambda: rig.call(CACHE2, SETS).headers["Tidemark-Revision"], 30), "no list from the second cache's memory")
    time.sleep(4)
    informers = [Informer(rig) for _ in range(8)] if is_followed else [Informer(rig, CACHE2)]
    time.sleep(5)

    second.terminate()
    second.wait(60)
    until(lambda: all(len(it.lists) > 1 for it in informers), 60 if is_followed else 10)
    time.sleep(5)
    rig.kill(canary)
    api(1, OLD)
    before = sum(it.resumes for it in informers)
    time.sleep(float(os.environ.get("SETTLE", 25)))
    need(sum(it.resumes for it in informers) > before, "no resume was answered")
    need([form(rig.call(port, SETS)) for port in (*APIS, CACHE)] == [old] * 3, "the servers differ")
    for it in informers:
        print("  listed:", [(revision, "old" if held == old else "canary") for revision, held in it.lists])
    wrong = [it.lists[-1] for it in informers if it.lists[-1][1] != old]
    return (
        [f"{len(wrong)} of {len(informers)} informers hold {wrong[0][1]} from {wrong[0][0]} with no 410, and every server lists {old}"]
        if wrong
        else []
    )


def only_forwarded(rig):
    return after_removal(rig, False)


main(after_removal, only_forwarded)
