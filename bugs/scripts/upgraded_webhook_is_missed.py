"""Once kube-apiserver shows objects as an upgraded conversion webhook makes them, an informer at the cache gets that form too.

The webhook is upgraded, and kube-apiserver and the cache restart. The informer's resume must get 410, as it does at kube-apiserver.
CONTROL=1 restarts only the cache, and then the resume must be served.
"""

import base64

from rig import *

DEFINITION = "/apis/apiextensions.k8s.io/v1/customresourcedefinitions/widgets.shop.example"
CONTROL = os.environ.get("CONTROL") == "1"


def check(rig):
    sizes = ["old"]

    def convert(_method, _path, body):
        review = json.loads(body)
        request = review.pop("request")
        objects = [it | {"apiVersion": request["desiredAPIVersion"], "size": sizes[-1]} for it in request["objects"]]
        review["response"] = {"uid": request["uid"], "result": {"status": "Success"}, "convertedObjects": objects}
        return 200, json.dumps(review).encode()

    rig.start()
    rig.mock(convert)
    stored = rig.define("Widget", {"size": {"type": "string"}})
    [first] = rig.call(API, DEFINITION).json()["spec"]["versions"]
    client = {"url": f"https://127.0.0.1:{MOCK}/", "caBundle": base64.b64encode((rig.dir / "ca.crt").read_bytes()).decode()}
    conversion = {"strategy": "Webhook", "webhook": {"conversionReviewVersions": ["v1"], "clientConfig": client}}
    rig.write(DEFINITION, {"spec": {"versions": [first, first | {"name": "v2", "storage": False}], "conversion": conversion}}, "PATCH")
    path = stored.replace("/v1/", "/v2/")
    need(until(lambda: "Tidemark-Revision" in rig.call(CACHE, path).headers, 30), "widgets do not come from memory")
    for name in "abw":
        rig.write(stored, {"apiVersion": "shop.example/v1", "kind": "Widget", "metadata": {"name": name}})
    revision = rig.call(CACHE, path).json()["metadata"]["resourceVersion"]
    sizes.append("new")
    rig.kill(rig.cache)
    if not CONTROL:
        rig.kill(rig.api)
        rig.start_api()
    rig.start_cache()
    rig.write(f"{stored}/w", {"metadata": {"labels": {"a": "b"}}}, "PATCH")
    need(until(lambda: "Tidemark-Revision" in rig.call(CACHE, path).headers, 30), "widgets do not come from memory again")
    event = json.loads(send(rig.connect(CACHE), f"{path}?watch=1&resourceVersion={revision}").readline())
    return [f"the resume got {event['type']}"] * (event["type"] != ("MODIFIED" if CONTROL else "ERROR"))


main(check)
