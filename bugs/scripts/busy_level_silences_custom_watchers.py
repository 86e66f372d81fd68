"""Right: a cache with no proof of freshness fails /readyz after 3 s, and ends its watches after 10 s (docs/guarantees.md).

kube-apiserver has 60 seats. The controller manager's creates wait 25 s each for a slow webhook, and fill the level workload-high. A custom
object is written each second for 25 s. A watcher at kube-apiserver gets each at once. One at a cache with only the API must get each within
15 s, unless that cache is unready. CONTROL=1 has a user in another level make the creates.
"""

import base64

from api_only import *

WRITERS, SECONDS, PATIENCE = 80, 25, 15


def install_slow_webhook(rig):
    is_called = threading.Event()

    def admit(_method, _path, body):
        request = json.loads(body)["request"]
        is_called.set()
        time.sleep(25 if request["name"] == "slow" else 0)
        review = {"apiVersion": "admission.k8s.io/v1", "kind": "AdmissionReview", "response": {"uid": request["uid"], "allowed": True}}
        return 200, json.dumps(review).encode()

    http.server.ThreadingHTTPServer.request_queue_size = 256
    rig.mock(admit)
    webhook = {
        "name": "slow.example.com",
        "clientConfig": {"url": f"https://127.0.0.1:{MOCK}/", "caBundle": base64.b64encode((rig.dir / "ca.crt").read_bytes()).decode()},
        "rules": [{"apiGroups": [""], "apiVersions": ["v1"], "operations": ["CREATE"], "resources": ["secrets"]}],
        "admissionReviewVersions": ["v1"],
        "sideEffects": "None",
        "timeoutSeconds": 30,
    }
    rig.write(
        "/apis/admissionregistration.k8s.io/v1/validatingwebhookconfigurations", {"metadata": {"name": "slow"}, "webhooks": [webhook]}
    )
    probe = lambda: rig.call(API, f"{DEFAULT}/secrets?dryRun=All", "POST", {"metadata": {"name": "early"}}) and is_called.is_set()
    need(until(probe, 30), "the webhook is not called")


def check(rig):
    def create():
        for _ in range(10):
            with contextlib.suppress(OSError):
                rig.call(API, f"{DEFAULT}/secrets?dryRun=All", "POST", {"metadata": {"name": "slow"}}, user="writer")

    def write():
        rig.write(path, {"apiVersion": "shop.example/v1", "kind": "Widget", "metadata": {"generateName": "w-"}})
        written.append(time.monotonic())

    start_cluster(rig, "--max-requests-inflight=40", "--max-mutating-requests-inflight=20")
    path, written = rig.define("Widget", {}), []
    start_cache(rig)
    install_slow_webhook(rig)
    writer = "somebody" if CONTROL else "system:kube-controller-manager"
    rig.issue("writer", f"/CN={writer}")
    role, subjects = {"kind": "ClusterRole", "name": "cluster-admin"}, [{"kind": "User", "name": writer}]
    rig.write(f"{RBAC}/namespaces/default/rolebindings", {"metadata": {"name": "writer"}, "roleRef": role, "subjects": subjects})
    revision = from_memory(rig, CACHE, path)["metadata"]["resourceVersion"]
    ours, direct = (Watcher(rig, port, path, revision) for port in (CACHE, API))
    write()
    need(until(lambda: ours.events, 10), "the watch does not work")
    for _ in range(WRITERS):
        threading.Thread(target=create, daemon=True).start()
    longest, readiness = 0, set()
    for _ in range(SECONDS):
        write()
        time.sleep(1)
        need(until(lambda: len(direct.events) == len(written), 3), "kube-apiserver's own watch is late")
        readiness.add(read(rig, CACHE, "/readyz").status)
        if not ours.error and (missing := written[len(ours.events) :]):
            longest = max(longest, time.monotonic() - missing[0])
    seen = (
        f"the watcher has {len(ours.events)} of {len(written)} changes, and waited up to {longest:.0f} s; /readyz gave {sorted(readiness)}"
    )
    print(f"  {seen}")
    return [seen] if longest > PATIENCE and readiness == {200} else []


main(check)
