"""A frozen kube-apiserver that does not show a kind holds up none of that kind's events for much over 3 s (docs/kubernetes-operations.md).

Widgets come from the first of two kube-apiservers. The second freezes, and somebody annotates the CRD, which changes nothing about
the kind. The next change of a widget must reach its watcher within 6 s. CONTROL=1 leaves the annotation out.
"""

from rig import *

API2 = BASE + 10
DEFINITION = "/apis/apiextensions.k8s.io/v1/customresourcedefinitions/widgets.shop.example"


def check(rig):
    rig.cache_flags = ("--apiservers", f"https://127.0.0.1:{API},https://127.0.0.1:{API2}")
    rig.start()
    path = rig.define("Widget", {"size": {"type": "string"}})
    rig.write(path, {"apiVersion": "shop.example/v1", "kind": "Widget", "metadata": {"name": "w"}})
    need(until(lambda: "Tidemark-Revision" in rig.call(CACHE, path).headers, 30), "widgets do not come from memory")
    second = rig.spawn("api2", *rig.api_argv(API2))
    rig.wait_ready("api2", second, lambda: rig.call(API2, "/readyz"))
    time.sleep(3)
    watch = send(rig.connect(CACHE, timeout=40), f"{path}?watch=1")
    need(b"ADDED" in watch.readline(), "the watch brings no state")
    second.send_signal(signal.SIGSTOP)
    if os.environ.get("CONTROL") != "1":
        rig.write(DEFINITION, {"metadata": {"annotations": {"a": "b"}}}, "PATCH")
    rig.write(f"{path}/w", {"size": "large"}, "PATCH")
    began = time.monotonic()
    need(b"MODIFIED" in watch.readline(), "the watch brings something else")
    seconds = time.monotonic() - began
    print(f"  the change came after {seconds:.1f} s")
    return [f"a change reaches its watcher after {seconds:.1f} s"] * (seconds > 6)


main(check)
