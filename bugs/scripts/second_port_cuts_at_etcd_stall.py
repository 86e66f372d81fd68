"""Right: port 6444 cuts only the connections to a kube-apiserver that is frozen, and not to one that waits a few seconds for etcd.

No cache runs, so a watcher and a writer fall back to kube-apiserver. etcd is paused for 6 s, during which kube-apiserver answers
/version. The watch must go on, and the write must get its answer. CONTROL=1 does not pause etcd. $SECOND names another file for the port.
"""

import re
from concurrent.futures import ThreadPoolExecutor

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
FOR_NODES, SECOND_PORT = BASE + 6, BASE + 7
SHIPPED = Path(os.environ.get("SECOND", "deploy/kubernetes/haproxy-control-plane.cfg"))
MAPS = f"{DEFAULT}/configmaps"


def check(rig):
    rig.start_etcd()
    rig.start_api()
    first = rig.run(Path("scripts/haproxy-config").resolve(), f"127.0.0.1:{FOR_NODES}", f"127.0.0.1:{CACHE}").decode()
    second = re.sub(r".*10\.0\.0\.[23]:.*\n", "", SHIPPED.read_text())
    for shipped, port in (("10.0.0.10:6444", SECOND_PORT), ("10.0.0.1:7443", CACHE), ("10.0.0.1:6443", API)):
        second = second.replace(shipped, f"127.0.0.1:{port}")
    (rig.dir / "haproxy.cfg").write_text("global\n    nbthread 2\n" + first + second)
    rig.spawn("haproxy", "haproxy", "-db", "-n", "1000", "-f", "haproxy.cfg")
    need(until(lambda: rig.call(SECOND_PORT, MAPS).status == 200, 30), "the port leads to no kube-apiserver")
    watch, writer, direct = send(rig.connect(SECOND_PORT), f"{MAPS}?watch=1"), rig.connect(SECOND_PORT), rig.connect(API, timeout=1)
    need(watch.status == ask(writer, "/version").status == 200, "the port refuses its clients")

    def write():
        return ask(writer, MAPS, "POST", {"metadata": {"name": "late"}}), time.monotonic() - began

    if not CONTROL:
        rig.etcd.send_signal(signal.SIGSTOP)
    began = time.monotonic()
    with ThreadPoolExecutor() as pool:
        writing = pool.submit(write)
        while time.monotonic() - began < 6:
            need(ask(direct, "/version").status == 200, "kube-apiserver is slow itself")
            time.sleep(0.2)
        rig.etcd.send_signal(signal.SIGCONT)
        answer, took = writing.result()
    try:
        is_watching = b"late" in watch.readline()
    except BROKEN:
        is_watching = False
    print(*(it for it in (rig.dir / "haproxy.log").read_text().splitlines() if "apiserver" in it), sep="\n")
    print(f"the write got {answer.status} after {took:.1f} s, and a get of its object {rig.call(API, f'{MAPS}/late').status}")
    cut = ["a write"] * (answer.status == 0) + ["a watch"] * (not is_watching)
    return [f"{took:.1f} s into a pause of etcd, {' and '.join(cut)} at a kube-apiserver that answers were cut"] * bool(cut)


main(check)
