"""Right: "A forwarded watch returns to memory within 10 s of when that is possible" (docs/kubernetes-operations.md).

An admission webhook that also covers access reviews is down, so a new watch is forwarded. The webhook is then removed, and no other read
needs a review. The cache must end the watch within 25 s, so that its client resumes from memory. CONTROL=1 has another read reviewed.
It needs kube-apiserver 1.34, since the webhook does not stop the reviews of 1.37.
"""

import contextlib
import os
import threading

from rig import API, BROKEN, CACHE, DEFAULT, MOCK, main, need, send, until

MAPS = f"{DEFAULT}/configmaps"
WEBHOOKS = "/apis/admissionregistration.k8s.io/v1/validatingwebhookconfigurations"
REVIEWS = "/apis/authorization.k8s.io/v1/selfsubjectaccessreviews"


def check(rig):
    def reviews_work():
        return rig.call(API, REVIEWS, "POST", {"spec": {"resourceAttributes": {"verb": "list", "resource": "pods"}}}).status == 201

    def read_to_end():
        with contextlib.suppress(*BROKEN):
            watch.read()

    rig.start()
    need(until(lambda: "Tidemark-Revision" in rig.call(CACHE, MAPS).headers, 30), "config maps do not come from memory")
    revision = rig.call(CACHE, MAPS).json()["metadata"]["resourceVersion"]
    webhook = {
        "name": "down.shop.example",
        "clientConfig": {"url": f"https://127.0.0.1:{MOCK}"},
        "rules": [{"apiGroups": ["authorization.k8s.io"], "apiVersions": ["*"], "operations": ["*"], "resources": ["*"]}],
        "admissionReviewVersions": ["v1"],
        "sideEffects": "None",
    }
    rig.write(WEBHOOKS, {"metadata": {"name": "down"}, "webhooks": [webhook]})
    need(until(lambda: not reviews_work(), 10), "reviews go on working")
    watch = send(rig.connect(CACHE, timeout=100), f"{MAPS}?watch=1&allowWatchBookmarks=true&timeoutSeconds=600&resourceVersion={revision}")
    need(watch.status == 200 and "Tidemark-Revision" not in watch.headers, "the watch was not forwarded")
    reader = threading.Thread(target=read_to_end, daemon=True)
    reader.start()
    rig.write(f"{WEBHOOKS}/down", None, "DELETE")
    need(until(reviews_work, 10) and reader.is_alive(), "reviews keep failing, or the watch has ended already")
    if os.environ.get("CONTROL") == "1":
        rig.call(CACHE, MAPS)
    reader.join(25)
    return ["25 s after reviews began to work again, the watch is still at kube-apiserver"] * reader.is_alive()


main(check)
