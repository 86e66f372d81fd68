"""Right: a cache works if its user in etcd "may read `--prefix`, and read and write the caches' own keys" (docs/deployment.md).

Such a cache stands in front of kube-apiserver. All three restart, with nothing lost. Within 20 s, a leader must be able to read and renew its lease at the
cache. A patch and a deletion without any precondition must work too. CONTROL=1 leaves etcd running.
"""

import os

from rig import API, CACHE, DEFAULT, PEER, STORE, STORE_URL, TOOLS, main, need, until

SECURE, PEER_URL = f"https://127.0.0.1:{STORE}", f"http://127.0.0.1:{PEER}"
LEASES, MAPS = "/apis/coordination.k8s.io/v1/namespaces/kube-system/leases", f"{DEFAULT}/configmaps"
ETCDCTL = TOOLS / "bin/etcdctl", "--endpoints", SECURE, "--cacert=ca.crt", "--cert=root.crt", "--key=root.key"


def check(rig):
    def start_etcd():
        rig.etcd = rig.spawn(
            "etcd", TOOLS / "bin/etcd", "--data-dir", "etcd", "--listen-client-urls", SECURE, "--advertise-client-urls", SECURE,
            "--listen-peer-urls", PEER_URL, "--initial-advertise-peer-urls", PEER_URL, "--initial-cluster", f"default={PEER_URL}",
            "--cert-file=server.crt", "--key-file=server.key", "--trusted-ca-file=ca.crt", "--client-cert-auth",
        )  # fmt: skip
        need(until(lambda: rig.attempt(*ETCDCTL, "get", "any").returncode == 0, 30), "etcd did not start")

    def start(name, port, *argv):
        process = rig.spawn(name, *(SECURE if it == STORE_URL else it for it in argv))
        rig.wait_ready(name, process, lambda: rig.call(port, "/readyz"))
        return process

    def start_api():
        return start("api", API, *rig.api_argv(API), "--etcd-cafile=ca.crt", "--etcd-certfile=root.crt", "--etcd-keyfile=root.key")

    def start_cache():
        keys = "--upstream-ca=ca.crt", "--upstream-cert=tidemark.crt", "--upstream-key=tidemark.key"
        return start("cache", CACHE, *rig.cache_argv(rig.kubeconfig(API, "tidemark")), *keys)

    def renew():
        lease = rig.call(CACHE, f"{LEASES}/kube-scheduler").json()
        return rig.call(CACHE, f"{LEASES}/kube-scheduler", "PUT", lease | {"spec": {"holderIdentity": "next"}})

    rig.issue("root", "/CN=root")
    start_etcd()
    for user in "root", "tidemark":
        for words in ("user", "add", user, "--no-password"), ("role", "add", user), ("user", "grant-role", user, user):
            rig.run(*ETCDCTL, *words)
    for right, prefix in ("read", "/registry/"), ("readwrite", "/registry/tidemark%"), ("readwrite", "tidemark_"):
        rig.run(*ETCDCTL, "role", "grant-permission", "tidemark", right, prefix, "--prefix")
    rig.run(*ETCDCTL, "auth", "enable")
    api = start_api()
    rig.grant_cache_rights()
    cache = start_cache()
    rig.write(LEASES, {"metadata": {"name": "kube-scheduler"}})
    rig.write(MAPS, {"metadata": {"name": "plan"}})

    rig.kill(cache, api)
    if os.environ.get("CONTROL") != "1":
        rig.kill(rig.etcd)
        start_etcd()
    start_api()
    start_cache()
    faults = [] if until(lambda: renew().status == 200, 20, 1) else [f"after 20 s the lease's renewal still gets {renew().status}"]
    for method, body in ("PATCH", {"data": {"a": "b"}}), ("DELETE", None):
        answer = rig.call(CACHE, f"{MAPS}/plan", method, body)
        faults += [f"a plain {method} gets {answer.status} {answer.body[-330:]!r}"] * (answer.status != 200)
    return faults


main(check)
