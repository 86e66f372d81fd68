"""An only voter that has lost confirmed writes to a bad block stops and says so, also if it lost power just before.

The member takes small puts on a file system on a loop device. Right after the last one the device's image is copied, which holds
what a power cut would leave. In that copy, the 4 KiB block with the end of the log goes bad. The member must refuse to start, or hold
every key. Needs root and mkfs.ext4. CONTROL=1 leaves the block alone.
"""

import contextlib
import os
import subprocess

from etcdrig import STORE, Kv, get, main, need, until

CONTROL = os.environ.get("CONTROL") == "1"
BLOCK = 4096


def sh(*argv):
    subprocess.run([*map(str, argv)], check=True, capture_output=True)


@contextlib.contextmanager
def mounted(rig, image):
    disk = rig.dir / "disk"
    disk.mkdir(exist_ok=True)
    sh("mount", "-o", "loop", image, disk)
    try:
        yield disk / "data"
    finally:
        rig.kill(*rig.processes)
        sh("umount", disk)


def end_of_log(data):
    log = max(data.glob("log-*"))
    return log, len(log.read_bytes().rstrip(b"\0"))


def check(rig):
    image, after_cut = rig.dir / "image", rig.dir / "after-cut"
    sh("truncate", "-s", "64M", image)
    sh("mkfs.ext4", "-q", "-b", BLOCK, image)
    with mounted(rig, image) as data:
        store = rig.spawn(STORE, "store", "--data-dir", data)
        rig.ready(STORE)
        kv, written = Kv(STORE), 0
        while written < 300 or end_of_log(data)[1] % BLOCK < 3000:
            newest, written = kv.put(f"/key/{written:04}", "acknowledged"), written + 1
        rig.kill(store)
        sh("cp", image, after_cut)

    with mounted(rig, after_cut) as data:
        log, end = end_of_log(data)
        if not CONTROL:
            with open(log, "r+b") as file:
                file.seek(end // BLOCK * BLOCK)
                file.write(bytes(BLOCK))
        store = rig.spawn(STORE, "store", "--data-dir", data)
        need(until(lambda: store.poll() is not None or get(STORE, "/readyz", 2)[0] == 200, 30), "it neither stopped nor served")
        if store.poll() is not None:
            said = (rig.dir / f"{STORE}.log").read_text().splitlines()[-1]
            print("it stops:", said)
            need(log.name in said, "it stopped for another reason")
            return ["it refuses an intact log after a power cut"] * CONTROL
        kv = Kv(STORE)
        left = kv.call("KV/Range", f1="/key/", f2="/key0", f9=1)[4]
        return [f"it serves {left} of {written} confirmed keys; a new write got revision {kv.put('/new', 'x')}, after {newest}"] * (
            left < written
        )


main(check)
