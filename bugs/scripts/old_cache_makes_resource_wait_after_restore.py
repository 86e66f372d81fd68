"""Right: only a resource that has left --etcd-servers-overrides waits for `accept-restore` (docs/kubernetes-operations.md).

A cache of 0.7.0 (RELEASED_0_7) and a new one follow pod templates, and there is no override. etcd is restored without the bump while
kube-apiserver runs. The operator stops kube-apiserver, accepts the restore and starts it. A watch from a new list must then work.
CONTROL=1 makes both caches new ones.
"""

from rig import *

TEMPLATES, SECOND = f"{DEFAULT}/podtemplates", BASE + 8
BODY = {"metadata": {"generateName": "t"}, "template": {"spec": {"containers": [{"name": "c", "image": "i"}]}}}


def check(rig):
    rig.start()
    argv = [f"127.0.0.1:{SECOND}" if it == f"127.0.0.1:{CACHE}" else it for it in rig.cache_argv(rig.kubeconfig(API, "tidemark"))[1:]]
    program = TIDEMARK if os.environ.get("CONTROL") == "1" else os.environ["RELEASED_0_7"]
    rig.wait_ready("second", rig.spawn("second", program, *argv), lambda: rig.call(SECOND, "/readyz"))
    need(all(until(lambda: rig.call(port, TEMPLATES).headers["Tidemark-Revision"], 40) for port in (CACHE, SECOND)), "no list")
    rig.etcdctl("snapshot", "save", "s.db")
    for _ in range(100):
        rig.write(TEMPLATES, BODY)
    rig.kill(rig.etcd)
    shutil.rmtree(rig.dir / "etcd")
    peer = f"http://127.0.0.1:{PEER}"
    rig.run(
        TOOLS / "bin/etcdutl",
        "snapshot",
        "restore",
        "s.db",
        "--data-dir=etcd",
        f"--initial-cluster=default={peer}",
        f"--initial-advertise-peer-urls={peer}",
    )
    rig.start_etcd()
    until(lambda: all(rig.call(port, TEMPLATES) for port in (CACHE, SECOND)) and False, 15, 0.5)
    rig.kill(rig.api)
    rig.accept_restore()
    rig.start_api()

    def is_watched():
        listed = until(lambda: (it := rig.call(CACHE, TEMPLATES)).status == 200 and it, 40)
        rig.write(TEMPLATES, BODY)
        watch = f"{TEMPLATES}?watch=1&timeoutSeconds=1&resourceVersion={listed.json()['metadata']['resourceVersion']}"
        return b'"ADDED"' in rig.call(CACHE, watch).body

    return ["40 s after the acceptance, every watch of pod templates gets 410"] * (not until(is_watched, 40, 1))


main(check)
