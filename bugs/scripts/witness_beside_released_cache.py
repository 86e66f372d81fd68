"""Right: while caches of 0.7.0 ($RELEASED_0_7) share an etcd with this build, a power cut needs no operator, and both refuse a lost history.

The released cache always starts first, so it rewrites the note before the other has looked. Neither may keep rewriting it. After a rollback that only
the new cache has a witness of, both must refuse revisions, until the released `accept-restore` ends that.
"""

import os
import shutil
import time

from etcdrig import ETCDS, FULL, FULL2, Kv, etcd, launch, main, metric, need, pod, until, url
from plain_settings import listed, resumed

PORT, RELEASED = ETCDS[0], os.path.abspath(os.environ["RELEASED_0_7"])


def put(stem, count):
    return [Kv(PORT).put(f"/registry/pods/ns/{stem}{number}", pod(f"{stem}{number}")) for number in range(count)]


def check(rig):
    def start_caches():
        released = launch(rig, FULL2, RELEASED, "cache", "--upstream", url(PORT), "--listen", f"127.0.0.1:{FULL2}")
        rig.ready(FULL2)
        return released, rig.cache(FULL)

    def both_resume(stem):
        held = [listed(port) for port in (FULL, FULL2)]
        put(stem, 1)
        return all(f"{stem}0" in (resumed(port, it) or []) for port, it in zip((FULL, FULL2), held, strict=True))

    refusing = lambda: sum(metric(port, "tidemark_cache_revisions_refused") for port in (FULL, FULL2))
    notes_written = lambda: Kv(PORT).call("KV/Range", f1="tidemark_etcd_history")[2, 4]
    [server], disk, copy = etcd(rig), rig.dir / f"e{PORT}", rig.dir / "copy"
    put("kept", 1)
    rig.kill(*start_caches(), server)
    shutil.copytree(disk, copy)
    [server], caches = etcd(rig), start_caches()
    if not both_resume("lost") or refusing():
        return ["a power cut has stopped resumes"]
    before = notes_written()
    time.sleep(4)
    if notes_written() != before:
        return ["the caches keep rewriting the note"]
    rig.kill(*caches, server)
    shutil.rmtree(disk)
    copy.rename(disk)
    etcd(rig)
    put("new", 20)
    start_caches()
    if not until(lambda: refusing() == 2, 20):
        return [f"{refusing():.0f} of 2 caches refuse revisions after the rollback"]
    need(launch(rig, "accept", RELEASED, "accept-restore", "--etcd-servers", url(PORT)).wait() == 0, "the acceptance failed")
    return ["resumes are refused after the acceptance"] * (not (until(lambda: not refusing(), 20) and both_resume("later")))


main(check)
