"""Right: "a cluster whose disks are all slow never stops serving" for a stalled disk (journal/showing-what-is-written.md).

Every sync of all three members takes 1 to 2 s, as on shared storage in trouble, while five clients write at each member. No member may refuse
reads because its disk has stalled. Needs cc. CONTROL=1 makes each sync take at most 0.5 s, which is less than an election timeout.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from etcdrig import SETTINGS, Kv, main
from plain_settings import CONTROL

SLOW_DISK = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
    if (access("slow", F_OK) == 0) usleep(MICROS + arc4random_uniform(MICROS));
    return syscall(SYS_fdatasync, fd);
}
"""


def repeat(port, method):
    kv, answers, end = Kv(port), [], time.monotonic() + 25
    while time.monotonic() < end:
        answers.append(bool(kv.call(method, f1="/key")))
        time.sleep(0.13)
    return answers


def check(rig):
    argv = ["cc", "-shared", "-fPIC", f"-DMICROS={250_000 if CONTROL else 1_000_000}", "-o", rig.dir / "slow.so", "-xc", "-"]
    subprocess.run(argv, input=SLOW_DISK, text=True, check=True)
    SETTINGS["LD_PRELOAD"] = str(rig.dir / "slow.so")
    rig.three_stores()
    (rig.dir / "slow").touch()
    with ThreadPoolExecutor(30) as pool:
        reads = [pool.submit(repeat, port, "KV/Range") for port in rig.stores]
        for port in rig.stores * 5:
            pool.submit(repeat, port, "KV/Put")
            time.sleep(0.07)
    answers = [it.result() for it in reads]
    return [f"a member refused {it.count(False)} of {len(it)} reads" for it in answers if not all(it)]


main(check)
