"""Right: "A read that starts after every kube-apiserver has begun to refuse it is refused" (kubernetes.md, Rights), for a front proxy too.

kube-apiserver restarts and no longer believes the front proxy that stands before the cache: it has another authority for proxies, or
allows another name. The cache has a certificate of its own in its kubeconfig, and applies RBAC itself.
CONTROL=1 has it review each read instead.
"""

from rig import *

SECRETS = f"{DEFAULT}/secrets"
NAMED = [("X-Remote-User", "ann"), ("X-Remote-Group", "system:masters")]


def withdraw(rig, flag, value):
    read = lambda port: rig.call(port, SECRETS, user="proxy", headers=NAMED)
    rig.cache_flags = ("--authorization-mode", "Node,RBAC") * (os.environ.get("CONTROL") != "1")
    rig.start()
    need(until(lambda: read(CACHE).headers["Tidemark-Revision"], 20), "the cache does not believe the proxy at first")
    argv = rig.api_argv(API)
    argv[argv.index(flag) + 1] = value
    rig.kill(rig.api)
    rig.wait_ready("kube-apiserver", rig.spawn("kube-apiserver", *argv), lambda: rig.call(API, "/readyz"))
    need(read(API).status == 401, "kube-apiserver still believes the proxy")
    return ["kube-apiserver gives 401, and the cache lists secrets"] * until(lambda: read(CACHE).status == 200, 8)


def authority(rig):
    rig.certificate("next-ca", "/CN=proxy-ca", None, "basicConstraints=critical,CA:TRUE", "keyUsage=keyCertSign")
    return withdraw(rig, "--requestheader-client-ca-file", "next-ca.crt")


def name(rig):
    return withdraw(rig, "--requestheader-allowed-names", "another")


main(authority, name)
