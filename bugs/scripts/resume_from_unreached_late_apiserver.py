"""Right: after a change to a CRD an informer gets 410, or holds the new form (docs/kubernetes-operations.md, How far back a watch resumes).

A CRD gains a default. A kube-apiserver that the cache does not reach hears of that late, and an informer lists there meanwhile. It then
resumes at the cache. CONTROL=1 holds nothing back. NO_CACHE=1 starts no cache, and resumes at the kube-apiserver that was prompt.
"""

import contextlib

from rig import *

DEFINITION, LATE = "/apis/apiextensions.k8s.io/v1/customresourcedefinitions/widgets.shop.example", BASE + 6
NO_CACHE = os.environ.get("NO_CACHE") == "1"
FRONT = API if NO_CACHE else CACHE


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


def check(rig):
    def listed(port):
        answer = until(lambda: (it := rig.call(port, path)).status == 200 and it, 30)
        need(answer, f"no list at port {port}")
        return answer.json()["items"][0].get("size"), answer.json()["metadata"]["resourceVersion"]

    flowing = threading.Event()
    flowing.set()
    threading.Thread(target=relay, args=(SPARE, STORE, flowing), daemon=True).start()
    if NO_CACHE:
        rig.start_etcd()
        rig.start_api()
    else:
        rig.start()
    path = rig.define("Widget", {})
    rig.write(path, {"apiVersion": "shop.example/v1", "kind": "Widget", "metadata": {"name": "w"}})
    late = rig.spawn("late", *(f"http://127.0.0.1:{SPARE}" if it == STORE_URL else it for it in rig.api_argv(LATE)))
    rig.wait_ready("late", late, lambda: rig.call(LATE, "/readyz"))
    listed(LATE)
    if os.environ.get("CONTROL") != "1":
        flowing.clear()
    schema = {"openAPIV3Schema": {"type": "object", "properties": {"size": {"type": "string", "default": "large"}}}}
    rig.write(DEFINITION, {"spec": {"versions": [{"name": "v1", "served": True, "storage": True, "schema": schema}]}}, "PATCH")
    time.sleep(3)
    if NO_CACHE:
        listed(API)
    else:
        rig.settle(path)
    rig.write(f"{DEFAULT}/configmaps", {"metadata": {"name": "later"}})
    (size, revision), (now, _) = listed(LATE), listed(FRONT)
    answer = rig.call(FRONT, f"{path}?watch=1&timeoutSeconds=5&resourceVersion={revision}")
    need(answer.status == 200, f"the resume got {answer.status}")
    is_wrong = size != now and b'"code":410' not in answer.body
    return [f"the resume got no 410; the informer's object has the size {size}, and a list gives {now}"] * is_wrong


main(check)
