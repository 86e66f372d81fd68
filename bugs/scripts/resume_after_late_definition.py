"""After a change to a CRD an informer gets 410, so that it gets the new form (docs/kubernetes.md, How far back a watch resumes).

CRDs gain a conversion webhook, which no OpenAPI document shows. One of two kube-apiservers hears of that late, since a relay holds what etcd sends it about CRDs. Informers list at
a cache meanwhile. That cache dies, the kube-apiserver catches up, and they resume at another cache. Each must be told 410, or hold
what a list gives. CONTROL=1 holds nothing back.
"""

import base64
import contextlib

from rig import *

DEFINITIONS, LATE, TO_LATE = "/apis/apiextensions.k8s.io/v1/customresourcedefinitions", BASE + 6, BASE + 7


def relay(port, target, flowing):
    """kube-apiserver has a connection to etcd for each kind. That for CRDs gets answers only while `flowing` is set."""

    def copy(source, sink, before_sending):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                before_sending(data)
                sink.sendall(data)

    def serve(client):
        server, is_for_definitions = socket.create_connection(("127.0.0.1", target)), threading.Event()
        note = lambda data: b"/customresourcedefinitions" in data and is_for_definitions.set()
        threading.Thread(target=copy, args=(client, server, note), daemon=True).start()
        copy(server, client, lambda _: is_for_definitions.is_set() and flowing.wait())

    listener = socket.create_server(("127.0.0.1", port))
    while True:
        threading.Thread(target=serve, args=(listener.accept()[0],), daemon=True).start()


def convert(_method, _path, body):
    review = json.loads(body)
    request = review.pop("request")
    objects = [it | {"apiVersion": request["desiredAPIVersion"], "size": "large"} for it in request["objects"]]
    response = {"uid": request["uid"], "result": {"status": "Success"}, "convertedObjects": objects}
    return 200, json.dumps(review | {"response": response}).encode()


def check(rig):
    def listed(port, path):
        answer = until(lambda: (it := rig.call(port, path)).status == 200 and it, 30)
        need(answer, f"no list at port {port}")
        return answer.json()["items"][0].get("size"), answer.json()["metadata"]["resourceVersion"], answer.headers["Tidemark-Revision"]

    def from_memory(path):
        answer = until(lambda: (it := listed(CACHE, path))[2] and it, 30)
        need(answer, "the cache passes the list on")
        return answer[:2]

    flowing = threading.Event()
    flowing.set()
    threading.Thread(target=relay, args=(SPARE, STORE, flowing), daemon=True).start()
    rig.cache_flags = ("--apiservers", f"https://127.0.0.1:{API},https://127.0.0.1:{TO_LATE}")
    rig.start()
    # A cache follows kinds at either kube-apiserver, by turns.
    paths = {kind: rig.define(kind, {"size": {"type": "string"}}) for kind in ("Widget", "Gadget", "Gizmo", "Doodad")}
    schema = {"openAPIV3Schema": {"type": "object", "properties": {"size": {"type": "string"}}}}
    versions = [{"name": name, "served": True, "storage": name == "v1", "schema": schema} for name in ("v1", "v2")]
    for kind, path in paths.items():
        rig.write(path, {"apiVersion": "shop.example/v1", "kind": kind, "metadata": {"name": "w"}})
        rig.write(f"{DEFINITIONS}/{kind.lower()}s.shop.example", {"spec": {"versions": versions}}, "PATCH")
        paths[kind] = path.replace("/v1/", "/v2/")
    late = rig.spawn("late", *(f"http://127.0.0.1:{SPARE}" if it == STORE_URL else it for it in rig.api_argv(LATE)))
    rig.wait_ready("late", late, lambda: rig.call(LATE, "/readyz"))
    for path in paths.values():
        listed(LATE, path)

    if os.environ.get("CONTROL") != "1":
        flowing.clear()
    rig.mock(convert)
    client = {"url": f"https://127.0.0.1:{MOCK}", "caBundle": base64.b64encode((rig.dir / "ca.crt").read_bytes()).decode()}
    change = {"spec": {"conversion": {"strategy": "Webhook", "webhook": {"conversionReviewVersions": ["v1"], "clientConfig": client}}}}
    for kind in paths:
        rig.write(f"{DEFINITIONS}/{kind.lower()}s.shop.example", change, "PATCH")
    # The cache reaches the late one only now. If it asked that one for the CRDs, it would wait for them.
    time.sleep(2)
    # The informers' revision lies well within the time in which the first one converts.
    for number, path in enumerate(paths.values()):
        listed(API, path)
        rig.write(f"{DEFAULT}/configmaps", {"metadata": {"name": f"later-{number}"}})
    rig.write(f"{DEFAULT}/configmaps", {"metadata": {"name": "last"}})
    threading.Thread(target=relay, args=(TO_LATE, LATE, flowing), daemon=True).start()
    is_reached = lambda: f'is ready url="https://127.0.0.1:{TO_LATE}"' in (rig.dir / "cache.log").read_text()
    need(until(is_reached, 30), "the cache does not use the second kube-apiserver")
    threading.Timer(5, flowing.set).start()
    held = {path: from_memory(path) for path in paths.values()}
    print("  the informers hold", [size for size, _ in held.values()])
    rig.kill(rig.cache)
    flowing.set()
    need(until(lambda: all(listed(LATE, path)[0] == "large" for path in held), 30), "kube-apiserver does not use the webhook")
    # The late one would refuse the resume itself, since it has only now begun to convert.
    rig.cache_flags = ()
    rig.start_cache()
    for path, (size, revision) in held.items():
        if size != (now := from_memory(path)[0]):
            answer = rig.call(CACHE, f"{path}?watch=1&timeoutSeconds=5&resourceVersion={revision}")
            need(answer.status == 200, f"the resume got {answer.status}")
            if b'"code":410' not in answer.body:
                return [f"the resume got no 410; the informer's object has the size {size}, and a list gives {now}"]
    return []


main(check)
