"""`tidemark certs --serving-like apiserver.crt` never gives a cache a certificate that the clients of kube-apiserver do not trust.

It refuses a model that is not from the authority in --dir. Here Kubernetes' authority is being rotated, and the first step is done: the
new ca.key is in place, and ca.crt holds the new authority and the old. apiserver.crt is still the old one's, since no client has the new
one yet. Both are called "kubernetes", as each of kubeadm's is. Then the daily tidemark-certs.timer runs the command.
A client that kube-apiserver serves must still be served by the cache. CONTROL=1 gives the new authority another name.
"""

import os, shutil, time
from rig import API, CACHE, TIDEMARK, Rig, main, need

CA = "basicConstraints=critical,CA:TRUE", "keyUsage=keyCertSign"


def rotation(rig: Rig) -> list[str]:
    def timer():
        return rig.attempt(TIDEMARK, "certs", "--dir", "pki", "--serving-like", "server.crt")

    rig.certificate("ca", "/CN=kubernetes", None, *CA)
    for name, subject in ("server", "/CN=kube-apiserver"), ("admin", "/O=system:masters/CN=admin"), ("tidemark", "/CN=tidemark"):
        rig.issue(name, subject)
    shutil.copy(rig.dir / "ca.crt", rig.dir / "client-ca.crt")
    (rig.dir / "pki").mkdir()
    for name in "ca.crt", "ca.key":
        shutil.copy(rig.dir / name, rig.dir / "pki")
    need(timer().returncode == 0, "the first certificate was not issued")
    for probe in (rig.dir / "pki").glob("tidemark-probe-*"):
        shutil.copy(probe, rig.dir)
    rig.start_etcd()
    rig.start_api()
    rig.grant_cache_rights()
    own = {"server.crt": "pki/tidemark-serving.crt", "server.key": "pki/tidemark-serving.key"}
    cache = rig.spawn("cache", *[own.get(word, word) for word in rig.cache_argv(rig.kubeconfig(API, "tidemark"))])
    rig.wait_ready("cache", cache, lambda: rig.call(CACHE, "/readyz"))

    rig.certificate("new", "/CN=kubernetes" + "-2" * (os.environ.get("CONTROL") == "1"), None, *CA)
    shutil.copy(rig.dir / "new.key", rig.dir / "pki/ca.key")
    shutil.copy(rig.dir / "new.crt", rig.dir / "pki/ca.crt")
    rig.append("ca.crt", to="pki/ca.crt")
    rig.append("new.crt", to="client-ca.crt")
    time.sleep(2)
    need(rig.call(CACHE, "/api/v1/namespaces").status == 200, "the cache does not serve before the timer")
    done = timer()
    print(f"  the timer's command exited with {done.returncode}: {done.stderr.decode().strip()}")
    time.sleep(3)
    need(rig.call(API, "/api/v1/namespaces").status == 200, "kube-apiserver does not serve the client")
    answer = rig.call(CACHE, "/api/v1/namespaces")
    return [] if answer.status == 200 else [f"kube-apiserver serves the client, and the cache now fails it: {answer.body[:200]!r}"]


main(rotation)
