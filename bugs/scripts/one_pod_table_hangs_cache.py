"""No stored object, and no request for it, stops a cache from serving others.

One valid pod of 1.4 MB has 16,000 init containers, all finished. A cache runs on two cores. Four clients ask for the pods as a
table, as `kubectl get pods` does, and hang up after a second. For the next 10 s /livez and a small get must be answered within 2 s.
CONTROL=1 asks for a plain list.
"""

from alone import *

TABLE = "*/*" if os.environ.get("CONTROL") else "application/json;as=Table;v=v1;g=meta.k8s.io"


def check(rig):
    rig.store()
    names = [f"c{i:05}" for i in range(16_000)]
    spec = {"nodeName": "n1", "initContainers": [{"name": it, "image": "a"} for it in names]}
    status = {"initContainerStatuses": [{"name": it, "state": {"terminated": {"exitCode": 0}}} for it in names]}
    value = json.dumps({"metadata": {"name": "p"}, "spec": spec, "status": status}, separators=(",", ":"))
    rig.client("put", "--force", "/registry/pods/odd/p", stdin=value)
    rig.put("/registry/pods/default/small", pod("small"))
    mine = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(mine)[:2])
    rig.cache(FULL)
    os.sched_setaffinity(0, mine)
    for _ in range(4):
        with socket.create_connection(("127.0.0.1", FULL)) as client:
            client.sendall(f"GET /api/v1/pods HTTP/1.1\r\nHost: a\r\nAccept: {TABLE}\r\n\r\n".encode())
            time.sleep(1)
    began, codes = time.monotonic(), []
    while time.monotonic() - began < 10:
        codes += [get(FULL, path, 2)[0] for path in ("/livez", "/api/v1/namespaces/default/pods/small")]
        time.sleep(0.5)
    until(lambda: get(FULL, "/livez", 1)[0] == 200, 90)
    print(f"answers (0 is none): {codes}; /livez answered for good after {time.monotonic() - began:.0f} s")
    return [f"{sum(it != 200 for it in codes)} of {len(codes)} small requests got no answer"] if set(codes) != {200} else []


main(check)
