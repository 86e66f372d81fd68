"""Right: a key that is written while `tidemark import` runs, and before its comparison has reached that key, fails the command by name.

One forgotten writer changes the last key while the import logs "verifying: K of N keys" with K < N. CONTROL=1 writes it during "copying".
"""

import os
import re
import subprocess

from etcdrig import *
from alone import TIDEMARK

PHASE = "copying" if os.environ.get("CONTROL") == "1" else "verifying"


def check(rig):
    etcd(rig)
    kv = Kv(ETCDS[0])
    kv.put_all([(f"/data/{i}", "x" * 100) for i in range(400_000)])
    kv.put("/zone", "old")
    flags = ["--data-dir", "store", "--members", f"store-1={url(STORE)}", "--etcd-servers", url(ETCDS[0])]
    running = subprocess.Popen([TIDEMARK, "import", *flags], cwd=rig.dir, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    rig.processes.append(running)
    written = None
    for line in running.stdout:
        print(line.strip())
        if not written and (at := re.search(PHASE + r": (\d+) of (\d+)", line)) and int(at[1]) < int(at[2]) - 20_000:
            written = kv.put("/zone", "new")
            print(f"-- etcd confirmed /zone=new at revision {written}")
    need(written, "the import was too quick")
    if running.wait():
        return []
    rig.stores = [STORE]
    rig.store()
    return [f"the import says 'verified', and the store holds /zone={rig.client('get', '/zone').strip()}"]


main(check)
