"""A kube-apiserver with a gate that gives stateful sets a new default, beside one without, and an informer that has listed there."""

from rig import *

SETS = "/apis/apps/v1/namespaces/default/statefulsets"
ALL_SETS = "/apis/apps/v1/statefulsets?fieldSelector=metadata.namespace%3Ddefault"
# A cache forwards the pages of a list with this selector.
FORWARDED_LIST = ALL_SETS + "&limit=500"
CANARY, SECOND_CACHE = BASE + 6, BASE + 7
CONTROL = os.environ.get("CONTROL") == "1"
NO_CACHE = os.environ.get("NO_CACHE") == "1"


def form(listed: Answer) -> Any:
    need(listed.status == 200, f"a list gave {listed.status} {listed.body[:300]!r}")
    return listed.json()["items"][0]["spec"]["updateStrategy"]


def start_with_canary(rig: Rig, followed: int = API) -> Process:
    """Starts etcd, the old kube-apiserver, a cache that reaches it at the port `followed`, and the canary, which it returns."""
    rig.api_flags = ("--feature-gates=MaxUnavailableStatefulSet=false",)
    rig.start_etcd()
    rig.start_api()
    template = {"metadata": {"labels": {"a": "b"}}, "spec": {"containers": [{"name": "c", "image": "i"}]}}
    rig.write(SETS, {"metadata": {"name": "s"}, "spec": {"selector": {"matchLabels": {"a": "b"}}, "template": template}})
    if not NO_CACHE:
        rig.grant_cache_rights()
        rig.cache_flags = ("--apiservers", f"https://127.0.0.1:{followed}")
        rig.start_cache()
        need(until(lambda: rig.call(CACHE, SETS).headers["Tidemark-Revision"], 30), "no list from memory")
    rig.api_flags = ("--feature-gates=MaxUnavailableStatefulSet=true",)
    canary = rig.spawn("canary", *rig.api_argv(CANARY))
    rig.wait_ready("canary", canary, lambda: rig.call(CANARY, "/readyz"))
    need(form(rig.call(CANARY, SETS)) != form(rig.call(API, SETS)), "the gate changed nothing")
    return canary


def start_second_cache(rig: Rig) -> Process:
    """It names only the canary."""
    rig.cache_flags = ("--apiservers", f"https://127.0.0.1:{CANARY}", "--state-dir", "second-state")
    argv = rig.cache_argv(rig.kubeconfig(CANARY, "tidemark"))
    cache = rig.spawn("second-cache", *(f"127.0.0.1:{SECOND_CACHE}" if it == f"127.0.0.1:{CACHE}" else it for it in argv))
    rig.wait_ready("second-cache", cache, lambda: rig.call(SECOND_CACHE, "/readyz"))
    return cache


def judge(rig: Rig, listed: Answer) -> list[str]:
    """An informer resumes from `listed` for 25 s. It must get 410, unless it holds what a list gives now."""
    port, held, revision = API if NO_CACHE else CACHE, form(listed), listed.json()["metadata"]["resourceVersion"]
    need(not listed.headers["Tidemark-Revision"], "the list came from memory")
    need(CONTROL or held != form(rig.call(API, SETS)), "the list did not go to the canary")
    end, resumes = time.monotonic() + 25, 0
    while time.monotonic() < end:
        answer = rig.call(port, f"{ALL_SETS}&watch=1&allowWatchBookmarks=true&timeoutSeconds=3&resourceVersion={revision}")
        if b'"code":410' in answer.body:
            return []
        resumes += answer.status == 200
        for line in answer.body.splitlines() if answer.status == 200 else []:
            revision = json.loads(line)["object"]["metadata"]["resourceVersion"]
        time.sleep(0.2)
    need(resumes, "no resume was answered")
    now = form(rig.call(port, SETS))
    return [f"no resume got 410; the informer, now at {revision}, holds {held}, and a list gives {now}"] * (held != now)
