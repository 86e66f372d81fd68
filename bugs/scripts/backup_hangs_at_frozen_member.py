"""Right: a server that answers no HTTP/2 ping is dropped after 11 s (docs/limits.md), so `tidemark backup` ends if its member freezes.

The member gets SIGSTOP during the download, and the command has 30 s to end. Case `history` gives `--history`. CONTROL=1 kills the member instead.
"""

import os
import signal
import sys

from alone import TIDEMARK
from etcdrig import STORE, Kv, launch, main, need, until, url
from operator_rig import CONTROL


def check(rig):
    store, kv = rig.store(), Kv(STORE)
    for i in range(100):
        kv.put(f"/k{i}", os.urandom(1 << 20))
    history = kv.call("KV/Range", f1="/none")[1, 1] % 2**64
    flags = ["--history", f"{history:x}"] if sys.argv[1:] == ["history"] else []
    backup = launch(rig, "backup", TIDEMARK, "backup", "monday.backup", "--endpoints", url(STORE), *flags)
    need(until(lambda: list(rig.dir.glob("unfinished-backup-*")), 20, 0.001), "the download did not begin")
    store.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
    if not until(lambda: backup.poll() is not None, 30):
        return ["`tidemark backup` still waits, 30 s after its member froze"]
    need(backup.returncode, "the download was over before the fault")
    return []


main(check)
