"""Right: if kube-apiserver has forgotten too many changes, a resume gets 410 within a second or two, with no replay.

Two caches are away for 28,000 changes of pods, a restart of kube-apiserver, and 21,000 more changes. Then a client from just after the restart
resumes at the first cache. Once that has replayed, two clients from before all that resume, one at each cache. Both must be told 410 at once.
CONTROL=1 leaves the recent client out.
"""

import random
import re
from concurrent.futures import ThreadPoolExecutor

from etcdrig import Kv
from rig import *

PODS, CACHES, NAMES = "/api/v1/pods", (CACHE, BASE + 7), 14_000
LOG = "info,tidemark_cache::gateway=debug"
CONTROL = os.environ.get("CONTROL") == "1"


def check(rig):
    names = "subjectAltName=IP:127.0.0.1,DNS:kubernetes.default.svc"  # Caches ask each other by that name.
    rig.certificate("server", "/CN=server", "ca", "basicConstraints=CA:FALSE", names, "extendedKeyUsage=serverAuth,clientAuth")
    rig.start_etcd()
    rig.start_api()
    rig.grant_cache_rights()
    kv, rnd, config = Kv(STORE), random.Random(1), rig.kubeconfig(API, "tidemark")

    def pod(number):
        metadata = {"name": f"p{number}", "namespace": "default", "uid": "u", "labels": {"l": rnd.choice("ab")}}
        spec = {"containers": [{"name": "c", "image": "i"}]}
        return f"/registry/pods/default/p{number}", json.dumps({"apiVersion": "v1", "kind": "Pod", "metadata": metadata, "spec": spec})

    def write(count):
        """Four to a revision, only to save time. The last revision has one."""
        for _ in range(count // 4):
            kv.put_all([pod(it) for it in rnd.sample(range(NAMES), 4)])
        return kv.put(*pod(0))

    def start(port):
        argv = [f"127.0.0.1:{port}" if it == f"127.0.0.1:{CACHE}" else it for it in rig.cache_argv(config)]
        return rig.spawn(f"cache-{port}", *argv, "--state-dir", f"state-{port}", "--log-level", LOG)

    def start_both():
        processes = [start(it) for it in CACHES]
        for port, process in zip(CACHES, processes):
            rig.wait_ready(f"cache-{port}", process, lambda: rig.call(port, "/readyz"))
        for port in CACHES:
            need(until(lambda: rig.call(port, PODS + "?labelSelector=l%3Dz").headers["Tidemark-Revision"], 60), "no list from memory")
        return processes

    def first_event(port, revision):
        began = time.monotonic()
        while (response := send(rig.connect(port, timeout=90), f"{PODS}?watch=1&resourceVersion={revision}")).status != 200:
            need(time.monotonic() - began < 120, "no watch is accepted")
            time.sleep(0.2)
        return json.loads(response.readline())["object"].get("code"), time.monotonic() - began

    kv.put_all([pod(it) for it in range(NAMES)])
    caches = start_both()
    ancient = kv.put(*pod(0))
    time.sleep(3)
    rig.kill(*caches)
    for _ in range(28_000):
        kv.put(*pod(rnd.randrange(NAMES)))
    rig.kill(rig.api)
    rig.start_api()
    recent = write(40)
    for _ in range(21_000):
        kv.put(*pod(rnd.randrange(NAMES)))
    start_both()
    write(4000)  # The caches judge a kind's share by the latest revisions.
    with ThreadPoolExecutor() as pool:
        if not CONTROL:
            pool.submit(first_event, CACHES[0], recent)
            need(until(lambda: "taking in a past" in (rig.dir / f"cache-{CACHES[0]}.log").read_text(), 60), "no past is taken in")
        (first, at_first), (second, at_second) = pool.map(lambda it: first_event(it, ancient), CACHES)
    need(first == second == 410, f"the ancient clients got {first} and {second}")
    taken = [int(it) for it in re.findall(r"took a kind's past.*events=(\d+)", (rig.dir / f"cache-{CACHES[1]}.log").read_text())]
    story = f"410 after {at_second:.1f} s at the second cache, which first took {sum(taken)} events in {len(taken)} pieces, and after {at_first:.1f} s at the first"
    print(f"  {story}")
    return [story] if at_second > 2 and sum(taken) > 10_000 else []


main(check)
