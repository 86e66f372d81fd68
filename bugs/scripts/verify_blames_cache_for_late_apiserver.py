"""`tidemark verify` reports DIFFERENT only if a cache answers wrongly. A kube-apiserver that is merely late leaves it UNVERIFIED.

There are two kube-apiservers. verify compares with the second, whose link to etcd stalls for 40 s, as when its member of etcd freezes
(journal/lost-machines.md). One config map is written at the first. The cache delivers it, rightly. CONTROL=1 leaves the stall out.
"""

from api_only import CONTROL, Relay, start_api
from rig import *

API2, MAPS = BASE + 10, f"{DEFAULT}/configmaps"


def check(rig):
    rig.start()
    flowing = threading.Event()
    flowing.set()
    Relay(SPARE, lambda: [STORE], lambda: (lambda _: flowing.wait(), lambda _: flowing.wait()))
    start_api(rig, API2, etcd=f"http://127.0.0.1:{SPARE}")
    rig.settle(MAPS)
    flags = ("--cache-urls", f"https://127.0.0.1:{CACHE}", "--resources", "configmaps", "--watch", "10s")
    verify = rig.spawn("verify", TIDEMARK, "verify", "--kubeconfig", rig.kubeconfig(API2), *flags)
    output = (rig.dir / "verify.log").read_text
    need(until(lambda: "Comparing" in output(), 60), "verify does not reach its watches")
    time.sleep(3)
    if not CONTROL:
        flowing.clear()
    rig.write(MAPS, {"metadata": {"name": "real"}})
    until(lambda: verify.poll() is not None, 40)
    flowing.set()
    verify.wait(60)
    print(output())
    need(until(lambda: rig.call(API2, f"{MAPS}/real").status == 200, 60) and not rig.differences(MAPS), "the cache does differ")
    return [f"the cache is right, but verify says: {line}" for line in output().splitlines() if line.startswith("DIFFERENT")]


main(check)
