"""Right: a leader that a cache has elected can resign there (docs/etcd-api.md).

A second cache follows one in front of etcd, which is restored without the bump. A writer then wins an election at each cache, and resigns.
Its key must be gone. CONTROL=1 accepts the restore first.
"""

import shutil
import subprocess
import time

from callers import CONTROL, Callers, https
from etcdrig import ETCDS, FULL, FULL2, SIDE, SIDE2, TOOLS, Kv, Message, etcd, etcdctl, healthy, main, need, pb, pod, spawn_etcd, until, url


def election(rig, port, method, **fields):
    argv = ["curl", "-s", "--noproxy", "*", "--max-time", "20", "--http2", "--dump-header", "/dev/stderr", "--data-binary", "@-"]
    argv += ["--cacert", "pki/ca.crt", "--cert", "pki/app.crt", "--key", "pki/app.key", "-H", "content-type: application/grpc"]
    argv += ["-H", "te: trailers", f"{https(port)}/v3electionpb.Election/{method}"]
    body = pb(**fields)
    done = subprocess.run(argv, cwd=rig.dir, input=b"\0" + len(body).to_bytes(4, "big") + body, capture_output=True)
    print(method, port, [it for it in done.stderr.splitlines() if it.startswith((b"grpc-status", b"grpc-message"))], flush=True)
    return Message(done.stdout[5:])


def check(rig):
    (member,), port = etcd(rig), ETCDS[0]
    kv, name, peer = Kv(port), f"e{port}", url(port + 3)
    kv.put("/registry/pods/a/p", pod("p"))
    callers = Callers(rig, "--writer", "app")
    callers.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}", upstream=url(port))
    callers.cache(FULL2, "--etcd-listen", f"127.0.0.1:{SIDE2}", upstream=https(SIDE))
    serves = lambda: callers.call("admin", "GET", "/api/v1/pods", port=FULL2)[0] == 200
    time.sleep(3)
    need(etcdctl(port, "snapshot", "save", rig.dir / "backup.db").returncode == 0, "no backup")
    for number in range(30):
        kv.put("/registry/pods/a/p", pod("p", number=str(number)))
    need(serves(), "the second cache does not serve")
    rig.kill(member)
    shutil.rmtree(rig.dir / name)
    flags = ["--data-dir", name, "--name", name, "--initial-cluster", f"{name}={peer}", "--initial-advertise-peer-urls", peer]
    subprocess.run([TOOLS / "bin/etcdutl", "snapshot", "restore", "backup.db", *flags], cwd=rig.dir, check=True, capture_output=True)
    spawn_etcd(rig, port, [port])
    healthy(port)
    refusals = lambda: [b"cache_revisions_refused 1\n" in callers.call("admin", "GET", "/metrics", port=it)[1] for it in (FULL, FULL2)]
    need(until(lambda: all(refusals()) and serves(), 40), "the caches did not follow the restore")
    if CONTROL:
        rig.run("accept-restore", "--etcd-servers", url(port))
        need(until(lambda: not any(refusals()), 20), "a cache has not heard of the acceptance")

    def resigns(side):
        need(leader := election(rig, side, "Campaign", f1=f"election{side}", f3="app")[2], "the campaign failed")
        election(rig, side, "Resign", f1=leader)
        return not Kv(port).call("KV/Range", f1=Message(leader)[2])[4]

    caches = {"first": SIDE, "second": SIDE2}
    return [f"a leader that the {which} cache has just elected cannot resign there" for which, side in caches.items() if not resigns(side)]


main(check)
