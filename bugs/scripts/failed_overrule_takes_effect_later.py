"""Right: an overrule that failed costs no write that the store confirms afterwards.

s2 and s3 hang. s1 is overruled, but its disk refuses the new `member` file, so the command fails and s1 stops. s2 and s3 wake with all data and confirm 20 pods.
The disk is repaired, and s1 is started again. CONTROL=1 leaves the overrule out.
"""

from alone import *
from etcdrig import Kv, names

CONTROL = os.environ.get("CONTROL") == "1"
S1, S2, S3 = range(BASE, BASE + 3)


def check(rig):
    def put(port, name):
        try:
            return Kv(port, 3).call("KV/Put", f1=f"/registry/pods/default/{name}", f2=pod(name))
        except BROKEN:
            return None

    s1, s2, s3 = rig.three_stores()
    rig.cache(FULL)
    history, member = (header := put(S1, "first"))[1, 1], header[1, 2] % (1 << 64)
    [it.send_signal(signal.SIGSTOP) for it in (s2, s3)]
    time.sleep(5)
    # The disk fault: the file's temporary name cannot be created.
    (obstacle := rig.dir / f"s{S1}/tmp-member-{member:016x}").mkdir()
    if not CONTROL:
        done = subprocess.run(
            [TIDEMARK, "overrule", "--accept-data-loss", "--endpoints", url(S1)], capture_output=True, text=True, timeout=60
        )
        print(f"  overrule: exit {done.returncode}, {(done.stdout + done.stderr).strip()}")
        need(done.returncode, "the overrule succeeded")
    rig.kill(s1)
    [it.send_signal(signal.SIGCONT) for it in (s2, s3)]
    rig.ready(S2), rig.ready(S3)
    confirmed = [f"p{n}" for n in range(20) if until(lambda: put(S2, f"p{n}"), 10)]
    need(len(confirmed) == 20, "the store takes no writes")
    obstacle.rmdir()
    rig.spawn(S1, "store", "--data-dir", f"s{S1}", "--name", f"s{S1}", "--members", ",".join(f"s{p}={url(p)}" for p in rig.stores))
    rig.ready(S1), time.sleep(5), rig.ready(S2)
    listed = until(lambda: names(FULL), 20, 0.5)
    need(listed, "the cache does not serve")
    lost = set(confirmed) - set(listed)
    is_new = Kv(S2).call("KV/Range", f1="x")[1, 1] != history
    return [
        f"the failed overrule took effect at the next start (new history: {is_new}), and {len(lost)} pods that were confirmed after it are gone"
    ] * bool(lost)


main(check)
