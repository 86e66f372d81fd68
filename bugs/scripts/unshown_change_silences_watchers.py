"""If kube-apiserver answers with errors and cannot show a change, the kind's watchers hear of it: they get 410 after 10 s.

They must not stay open and silent while acknowledged writes pile up. Here a conversion webhook is down and kube-apiserver
has restarted, so that it cannot list the kind either. kube-apiserver itself refuses the watch. CONTROL=1 leaves the webhook up.
"""

import base64
import json
import os
import threading
import time

from rig import API, BROKEN, CACHE, MOCK, main, need, send, until

IS_CONTROL, WAIT = os.environ.get("CONTROL") == "1", int(os.environ.get("WAIT", "45"))


class Watch:
    def __init__(self, rig, port, path, revision):
        self.lines, self.ended, self.began = [], None, time.monotonic()
        self.answer = send(rig.connect(port, timeout=WAIT + 60), f"{path}?watch=1&allowWatchBookmarks=true&resourceVersion={revision}")
        threading.Thread(target=self.read, daemon=True).start()

    def read(self):
        try:
            for line in self.answer:
                self.lines.append(line)
        except BROKEN:
            pass
        self.ended = time.monotonic() - self.began

    def is_told(self):
        return self.answer.status != 200 or self.ended is not None or any(b'"ERROR"' in it or b'"later"' in it for it in self.lines)

    def __str__(self):
        kinds = [json.loads(it).get("type") for it in self.lines] if self.answer.status == 200 else []
        return f"status {self.answer.status}, {'open' if self.ended is None else f'ended after {self.ended:.0f} s'}, events {sorted(set(kinds))}"


def judge(rig, path, spoil, write_later):
    need(until(lambda: "Tidemark-Revision" in rig.call(CACHE, path).headers, 30), "the kind does not come from memory")
    revision = rig.call(CACHE, path).json()["metadata"]["resourceVersion"]
    spoil()
    time.sleep(2)
    watches = {port: Watch(rig, port, path, revision) for port in (CACHE, API)}
    need(watches[CACHE].answer.status == 200 or not IS_CONTROL, "the cache does not take the resume")
    time.sleep(1.5)
    write_later()
    until(watches[CACHE].is_told, WAIT)
    print(f"  at kube-apiserver: {watches[API]}; at the cache: {watches[CACHE]}")
    return [] if watches[CACHE].is_told() else [f"{WAIT} s after an acknowledged write, the watch has neither that write nor an error"]


def restart_api(rig):
    rig.kill(rig.api)
    rig.start_api()
    rig.wait_ready("cache", rig.cache, lambda: rig.call(CACHE, "/readyz"))


def webhook_down(rig):
    """The conversion webhook of a custom kind fails. Writes in the storage version go on."""
    is_up = [True]

    def convert(_method, _path, body):
        review = json.loads(body)
        asked = review.pop("request")
        objects = [it | {"apiVersion": asked["desiredAPIVersion"]} for it in asked["objects"]]
        review["response"] = {"uid": asked["uid"], "result": {"status": "Success"}, "convertedObjects": objects}
        return (200, json.dumps(review).encode()) if is_up else (503, b"{}")

    rig.mock(convert)
    rig.start()
    v1, v2 = (f"/apis/shop.example/{version}/namespaces/default/widgets" for version in ("v1", "v2"))
    schema = {"openAPIV3Schema": {"type": "object"}}
    client = {"url": f"https://127.0.0.1:{MOCK}/", "caBundle": base64.b64encode((rig.dir / "ca.crt").read_bytes()).decode()}
    rig.write(
        "/apis/apiextensions.k8s.io/v1/customresourcedefinitions",
        {
            "metadata": {"name": "widgets.shop.example"},
            "spec": {
                "group": "shop.example",
                "scope": "Namespaced",
                "names": {"plural": "widgets", "kind": "Widget"},
                "versions": [{"name": name, "served": True, "storage": name == "v1", "schema": schema} for name in ("v1", "v2")],
                "conversion": {"strategy": "Webhook", "webhook": {"conversionReviewVersions": ["v1"], "clientConfig": client}},
            },
        },
    )
    need(until(lambda: rig.call(API, v2).status == 200, 30), "kube-apiserver does not serve v2")
    widget = lambda name: rig.write(v1, {"apiVersion": "shop.example/v1", "kind": "Widget", "metadata": {"name": name}})
    widget("first")
    return judge(rig, v2, lambda: (IS_CONTROL or is_up.clear(), restart_api(rig)), lambda: widget("later"))


main(webhook_down)
