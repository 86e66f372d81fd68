"""Right: a resource that is back from another etcd is watched from no revision until `tidemark accept-restore`, and as usual after that.

Two caches follow pod templates, which kube-apiserver keeps in a second etcd and then takes back. Both serve lists and writes meanwhile,
and the watches of other resources. In one case the second cache is of 0.7.0 (RELEASED_0_7), and finds the return while the first is down.
"""

from rig import *

TEMPLATES, MAPS = f"{DEFAULT}/podtemplates", f"{DEFAULT}/configmaps"
OTHER, OTHER_PEER, SECOND = f"http://127.0.0.1:{BASE + 6}", f"http://127.0.0.1:{BASE + 7}", BASE + 8
FORWARDED = [("Impersonate-User", "ann"), ("Impersonate-Group", "system:masters")]


def faults_of_return(rig, program, accept):
    def create(path):
        body = {"metadata": {"generateName": "t"}, "template": {"spec": {"containers": [{"name": "c", "image": "i"}]}}}
        need(until(lambda: rig.call(CACHE, path, "POST", body).status == 201, 20), "a write through the cache fails")

    def from_memory(port, path=TEMPLATES):
        answer = until(lambda: (it := rig.call(port, path)).status == 200 and it.headers["Tidemark-Revision"] and it, 70, 0.5)
        need(answer, f"{path} does not come from memory at port {port}")
        return answer.json()["metadata"]["resourceVersion"]

    def resume(port, revision, path=TEMPLATES, headers=()):
        watch = f"{path}?watch=1&timeoutSeconds=1&resourceVersion={revision}"
        answer = until(lambda: (it := rig.call(port, watch, headers=headers)).status == 200 and it.body, 20, 0.5) or b""
        return "410" if b'"code":410' in answer else "the change" if b'"ADDED"' in answer else "nothing"

    def expect(when, right, port, path=TEMPLATES):
        revision = from_memory(port, path)
        create(path)
        got = {resume(port, revision, path, headers) for headers in ((), FORWARDED)}
        faults.extend([f"{when}, a watch of {path} from a new list at port {port} got {got}"] * (got != {right}))
        return revision

    def is_reported():
        return b"\ntidemark_gateway_returned_resources 1" in rig.call(CACHE, "/metrics").body

    faults, is_mixed = [], program != TIDEMARK
    urls = [f"--{it}-client-urls={OTHER}" for it in ("listen", "advertise")]
    urls += [f"--{it}-peer-urls={OTHER_PEER}" for it in ("listen", "initial-advertise")]
    argv = (TOOLS / "bin/etcd", "--data-dir=other", "--unsafe-no-fsync", *urls, f"--initial-cluster=default={OTHER_PEER}")
    rig.wait_ready("other", rig.spawn("other", *argv), lambda: plain(BASE + 6, "/health"))
    rig.start(f"--etcd-servers-overrides=/podtemplates#{OTHER}")
    argv = [f"127.0.0.1:{SECOND}" if it == f"127.0.0.1:{CACHE}" else it for it in rig.cache_argv(rig.kubeconfig(API, "tidemark"))[1:]]
    rig.wait_ready("second", rig.spawn("second", program, *argv), lambda: rig.call(SECOND, "/readyz"))
    need(all(until(lambda: rig.call(port, TEMPLATES).status == 200, 40) for port in (CACHE, SECOND)), "no list")
    # An acceptance while the override stands must not cover its later end.
    rig.run(TIDEMARK, "accept-restore", "--etcd-servers", STORE_URL)
    rig.kill(rig.api, *[rig.cache] * is_mixed)
    rig.api_flags = ()
    rig.start_api()
    from_memory(SECOND)
    if is_mixed:
        rig.start_cache()
    before = expect("before the acceptance", "410", CACHE)
    expect("before the acceptance", "the change" if is_mixed else "410", SECOND)
    expect("before the acceptance", "the change", CACHE, MAPS)
    faults += ["the metrics do not show the wait"] * (not is_reported())
    accept()
    faults += ["the metrics still show the wait"] * (not until(lambda: not is_reported(), 20))
    for port in (CACHE, SECOND):
        expect("after the acceptance", "the change", port)
        faults += [f"a revision from before the acceptance is resumed at port {port}"] * (resume(port, before) != "410")
    return faults


def one_resource(rig):
    return faults_of_return(rig, TIDEMARK, lambda: rig.accept_return("podtemplates"))


def beside_0_7(rig):
    released = Path(os.environ["RELEASED_0_7"]).resolve()
    return faults_of_return(rig, released, lambda: rig.run(TIDEMARK, "accept-restore", "--etcd-servers", STORE_URL))


main(one_resource, beside_0_7)
