"""A watch gets 410 as an ERROR event (docs/http-api.md, "Errors"), so that stock informers list again by themselves (docs/guarantees.md).

etcd is restored with the manual's flags under a running cache. A client then resumes a watch of a kind that is passed on. Cases (both by default):
  events   the form of the answer, beside kube-apiserver's
  kube-rs  compat's stock watcher must end with the restored contents. It follows only pods, so the cache gets no right to those, and passes them on
CONTROL=1: the client talks to kube-apiserver.
"""

from rig import *

PORT = API if os.environ.get("CONTROL") == "1" else CACHE
EVENTS, MAPS, PODS = (f"{DEFAULT}/{it}" for it in ("events", "configmaps", "pods"))


def restore(rig):
    rig.kill(rig.api, rig.etcd)
    shutil.rmtree(rig.dir / "etcd")
    peer = f"http://127.0.0.1:{PEER}"
    place = ("--data-dir", "etcd", "--initial-cluster", f"default={peer}", "--initial-advertise-peer-urls", peer)
    apart = ("--bump-revision", 1000000000, "--mark-compacted", "--initial-cluster-token", "restored")
    rig.run(TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", *place, *apart)
    rig.start_etcd()
    rig.start_api()
    need(until(lambda: rig.call(CACHE, MAPS).headers["Tidemark-Revision"], 40), "the cache does not list again")


def events(rig):
    rig.start()
    rig.settle(MAPS)
    rig.etcdctl("snapshot", "save", "backup")
    revision = rig.call(PORT, EVENTS).json()["metadata"]["resourceVersion"]
    restore(rig)
    answer = rig.call(PORT, f"{EVENTS}?watch=1&timeoutSeconds=2&resourceVersion={revision}")
    need(b'"code":410' in answer.body, f"the resume was not refused: {answer.status} {answer.body[:200]!r}")
    return [f"the 410 is the answer's status, and no ERROR event: {answer.body[:200]!r}"] * (answer.status != 200)


def kube_rs(rig):
    def create(name):
        meta = {"name": name, "labels": {"step": "1"}, "annotations": {"padding": ""}}
        rig.write(PODS, {"metadata": meta, "spec": {"containers": [{"name": "c", "image": "i"}]}})

    def held():
        lines = (rig.dir / "kube-rs.log").read_text().rpartition("reset\n")[2].splitlines()
        return sorted({line.split()[1] for line in lines if line.startswith("set ")})

    rig.start()
    role = f"{RBAC}/clusterroles/tidemark"
    first, *others = rig.call(API, role).json()["rules"]
    kinds = ["namespaces", "configmaps", "apiservices", "customresourcedefinitions"]
    rig.write(role, {"rules": [{**first, "resources": kinds}, *others]}, "PATCH")
    rig.settle(MAPS)
    create("kept")
    rig.etcdctl("snapshot", "save", "backup")
    create("lost")
    need(not rig.call(CACHE, PODS).headers["Tidemark-Revision"], "pods are not passed on")
    rig.spawn("kube-rs", TOOLS / "bin/kube-rs-follower", env={**os.environ, "KUBECONFIG": str(rig.kubeconfig(PORT))})
    need(until(lambda: held() == ["default/kept", "default/lost"], 10), "kube-rs did not list")
    restore(rig)
    create("new")
    if until(lambda: held() == ["default/kept", "default/new"], int(os.environ.get("WAIT", "40"))):
        return []
    errors = [line for line in (rig.dir / "kube-rs.log").read_text().splitlines() if "too old" in line]
    need(errors, "kube-rs has not been refused yet")
    return [f"kube-rs has been refused {len(errors)} times, has not listed again, and holds {held()} in place of kept and new"]


main(events, kube_rs)
