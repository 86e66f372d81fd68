"""A cache in front of etcd that has just started resumes a watch from a few revisions back, whether or not etcd uses TLS.

etcd serves its clients over TLS with certificates, as under kubeadm, and has no auth. A client lists, five pods are written, the cache
restarts, and the client resumes. WAIT=N goes on asking for N seconds, and BUSY=1 writes meanwhile.
CONTROL=1 runs etcd without TLS.
"""

import os, threading, time
from rig import CACHE, PEER, STORE, TIDEMARK, TOOLS, Rig, json, main, need, plain, until

TLS = os.environ.get("CONTROL") != "1"
URL, PEER_URL = f"{'https' if TLS else 'http'}://127.0.0.1:{STORE}", f"http://127.0.0.1:{PEER}"


def resume(rig: Rig) -> list[str]:
    def only(*flags: str) -> tuple[str, ...]:
        return flags if TLS else ()

    def put(name: str) -> bool:
        pod = json.dumps({"metadata": {"name": name}, "spec": {"nodeName": "n1"}})
        keys = only("--cacert", "ca.crt", "--cert", "admin.crt", "--key", "admin.key")
        return rig.attempt(TOOLS / "bin/etcdctl", "--endpoints", URL, *keys, "put", f"/registry/pods/default/{name}", pod).returncode == 0

    def start_cache():
        keys = only("--insecure", "--upstream-ca", "ca.crt", "--upstream-cert", "admin.crt", "--upstream-key", "admin.key")
        cache = rig.spawn("cache", TIDEMARK, "cache", "--upstream", URL, "--listen", f"127.0.0.1:{CACHE}", *keys)
        rig.wait_ready("cache", cache, lambda: plain(CACHE, "/readyz"))
        return cache

    rig.spawn(
        "etcd",
        TOOLS / "bin/etcd",
        "--data-dir",
        "etcd",
        "--listen-client-urls",
        URL,
        "--advertise-client-urls",
        URL,
        "--listen-peer-urls",
        PEER_URL,
        "--initial-advertise-peer-urls",
        PEER_URL,
        "--initial-cluster",
        f"default={PEER_URL}",
        *only("--cert-file", "server.crt", "--key-file", "server.key", "--trusted-ca-file", "ca.crt", "--client-cert-auth"),
    )
    need(until(lambda: put("first"), 30), "etcd did not start")
    cache = start_cache()
    revision = plain(CACHE, "/api/v1/pods").json()["metadata"]["resourceVersion"]
    rig.kill(cache)
    need(all(put(f"p{i}") for i in range(5)), "a put failed")
    start_cache()
    if os.environ.get("BUSY") == "1":
        threading.Thread(target=lambda: [put("first") and time.sleep(0.5) for _ in range(300)], daemon=True).start()
    began, faults = time.monotonic(), []
    while True:
        for selector in "", "&fieldSelector=spec.nodeName=n1":
            answer = plain(CACHE, f"/api/v1/pods?watch=1&timeoutSeconds=1&resourceVersion={revision}{selector}")
            if (events := answer.body.count(b'"ADDED"')) != 5:
                ready = plain(CACHE, "/readyz").status
                faults.append(
                    f"{time.monotonic() - began:.0f} s after the start, with /readyz at {ready}, the resume{selector} got {answer.status} and {events} of 5 events: {answer.body[-150:]!r}"
                )
        if time.monotonic() - began > int(os.environ.get("WAIT", 0)):
            print(f"  the cache logged 'cannot fetch slices' {(rig.dir / 'cache.log').read_text().count('cannot fetch slices')} times")
            return faults
        time.sleep(3)


main(resume)
