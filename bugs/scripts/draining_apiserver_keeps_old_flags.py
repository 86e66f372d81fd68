"""Right: "A read that starts after every kube-apiserver has begun to refuse it is refused" (kubernetes.md, Rights).

kube-apiserver gets SIGTERM, and keeps the cache's watches for a minute. Another takes its port at once, and no longer serves policy/v1.
CONTROL=1 kills the first one.
"""

from rig import *

BUDGETS = "/apis/policy/v1/poddisruptionbudgets"


def check(rig):
    rig.start()
    need(until(lambda: rig.call(CACHE, BUDGETS).headers["Tidemark-Revision"], 30), "the cache does not list from memory")
    rig.api.send_signal(signal.SIGKILL if os.environ.get("CONTROL") == "1" else signal.SIGTERM)
    need(until(lambda: rig.call(API, "/readyz").status == 0, 20), "kube-apiserver keeps its port")
    rig.api_flags = ("--runtime-config", "policy/v1=false")
    rig.start_api()
    need(rig.call(API, BUDGETS).status == 404, "kube-apiserver still serves the kind")
    return ["10 s after kube-apiserver began to give 404, the cache does not"] * (
        not until(lambda: rig.call(CACHE, BUDGETS).status == 404, 10)
    )


main(check)
