"""Right: a write to a CRD delays the forwarded events of its kind "by one survey" (journal/bugs/killed_cache_leaves_floor_unraised.md).

Two controllers fight over an annotation of a CRD for 10 s, while one of its objects changes twice a second. No event of a forwarded watch
may come 3 s later than at kube-apiserver. With CONTROL=1 they fight over another CRD.
"""

import contextlib

from rig import *

PLURAL = "gadgets" if os.environ.get("CONTROL") == "1" else "widgets"
DEFINITION = f"/apis/apiextensions.k8s.io/v1/customresourcedefinitions/{PLURAL}.shop.example"


def check(rig):
    def fight():
        conn = rig.connect(API)
        while not done.wait(0.02):
            ask(conn, DEFINITION, "PATCH", {"metadata": {"annotations": {"n": str(time.monotonic_ns())}}})

    def follow(response, times):
        with contextlib.suppress(*BROKEN):
            for line in response:
                times += [time.monotonic()] * (b'"MODIFIED"' in line)

    rig.start()
    path, _, done = rig.define("Widget", {}), rig.define("Gadget", {}), threading.Event()
    rig.write(path, {"apiVersion": "shop.example/v1", "kind": "Widget", "metadata": {"name": "a"}})
    rig.settle(path)
    watch = f"{path}?watch=1&pretty=true&resourceVersion={rig.call(CACHE, path).json()['metadata']['resourceVersion']}"
    arrivals = {API: [], CACHE: []}
    for port, times in arrivals.items():
        threading.Thread(target=follow, args=(send(rig.connect(port), watch), times), daemon=True).start()
        threading.Thread(target=fight, daemon=True).start()
    for number in range(20):
        time.sleep(0.5)
        rig.write(f"{path}/a", {"metadata": {"labels": {"n": str(number)}}}, "PATCH")
    done.set()
    need(until(lambda: all(len(it) == 20 for it in arrivals.values()), 5), "a watch has not had all events")
    delay = max(late - early for early, late in zip(*arrivals.values()))
    print(f"  the longest delay was {delay:.1f} s")
    return [f"a forwarded event was held for {delay:.1f} s"] * (delay > 3)


main(check)
