"""Once a damaged value is rewritten, a watcher that met it lists again (docs/collections.md, "Values that cannot be read").

compat's stock kube-rs watcher follows pods at a cache on its own. One pod is overwritten with junk, and mended a second later.
CONTROL=1: the client is client-go's informer.
The store refuses such a value, so it is written to etcd.
"""

from alone import *
from etcdrig import TOOLS, Kv, etcd

CLIENT = [TOOLS / "bin/follower", "informer"] if os.environ.get("CONTROL") == "1" else [TOOLS / "bin/kube-rs-follower"]


def good(name):
    return json.dumps({"metadata": {"name": name, "labels": {"step": "1"}, "annotations": {"padding": ""}}, "spec": {"containers": []}})


def check(rig):
    etcd(rig)
    rig.put("/registry/pods/a/one", good("one"))
    rig.cache(FULL)
    config, output = rig.dir / "kubeconfig", rig.dir / "client.log"
    parts = {
        "apiVersion": "v1",
        "kind": "Config",
        "clusters": [{"name": "c", "cluster": {"server": url(FULL)}}],
        "users": [{"name": "u", "user": {}}],
    }
    config.write_text(json.dumps({**parts, "current-context": "c", "contexts": [{"name": "c", "context": {"cluster": "c", "user": "u"}}]}))
    with open(output, "w") as log:
        rig.processes.append(subprocess.Popen(CLIENT, stdout=log, stderr=log, env={"KUBECONFIG": str(config)}))
    need(until(lambda: "set a/one" in output.read_text(), 10), "the client did not list")
    Kv(rig.stores[0]).put("/registry/pods/a/one", "junk")
    time.sleep(1)
    rig.client("put", "--force", "/registry/pods/a/one", stdin=good("one"))
    rig.put("/registry/pods/a/two", good("two"))
    if until(lambda: "set a/two" in output.read_text(), 45):
        return []
    return [
        f"45 s after the repair the client lacks a new pod. It was sent the same 500 {output.read_text().count('cannot be served')} times"
    ]


main(check)
