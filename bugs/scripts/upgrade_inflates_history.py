"""Right: a member keeps its history within `--history-bytes`, also when it opens the data of 0.6.0 (docs/deployment.md, Sizing).

A store of 0.6.0 fills its history with rewrites of one value of 16 KB that does not compress by itself, and is then upgraded. Its peak memory
may pass that of 0.6.0, restarted on the same data, by the limit and the 192 MiB by which history may overdraw it.
CONTROL=1 writes values that have nothing in common, as many as fill the same history.
"""

import base64
import os
import time

from alone import STORE, TIDEMARK, main, need
from etcdrig import Kv, launch
from writing import CONTROL, peak_mib

LIMIT_MIB, OVERDRAFT_MIB = 128, 192


def check(rig):
    def start(program):
        flags = "--data-dir", "store", "--history-bytes", f"{LIMIT_MIB}MiB", "--listen", f"127.0.0.1:{STORE}"
        process = launch(rig, STORE, program, "store", *flags)
        rig.ready(STORE)
        return process

    def noise():
        return base64.b64encode(os.urandom(12_000)).decode()

    released = os.path.abspath(os.environ["RELEASED_0_6"])
    store, kv, bundle = start(released), Kv(STORE), noise()
    for round_ in range(60 if CONTROL else 380):
        last = kv.put_all([(f"/registry/bundles/b{nth}", f"{noise() if CONTROL else bundle} {round_}") for nth in range(128)])
    time.sleep(4)
    peaks = []
    for program in (released, TIDEMARK):
        rig.kill(store)
        store = start(program)
        need(Kv(STORE).call("KV/Range", f1="/registry/bundles/b0")[2, 3] == last, "the last write is missing")
        peaks.append(peak_mib(store))
    said = f"with --history-bytes {LIMIT_MIB}MiB and 2 MB of live data, 0.6.0 starts in {peaks[0]} MiB and this release in {peaks[1]} MiB"
    print(said)
    return [said] * (peaks[1] > peaks[0] + LIMIT_MIB + OVERDRAFT_MIB)


main(check)
