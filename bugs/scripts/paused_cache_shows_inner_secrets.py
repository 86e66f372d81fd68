"""Right: recording a prefix "guards its secrets a second later" (docs/collections.md), so a plain `--reader` is never shown them.

A reader watches /registry/blue/, inside the prefix of its cache. That cache is paused for 5 s. Meanwhile the operator records the inner
prefix, waits 3 s, and puts a secret there. When the cache goes on, the reader must not get it. With CONTROL=1 the cache is not paused.
"""

import signal
import time

from callers import CONTROL, Callers, https
from etcdrig import ETCDS, FULL, SIDE, TOOLS, Kv, etcd, launch, main, need, pod, until, url

KEY, PASSWORD = "/registry/blue/secrets/default/database", "aHVudGVyMg=="


def check(rig):
    etcd(rig)
    kv, callers = Kv(ETCDS[0]), Callers(rig, "--reader", "dashboard")
    kv.put("/registry/pods/default/web", pod("web"))
    cache = callers.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}", upstream=url(ETCDS[0]))
    keys = ["--cacert", "pki/ca.crt", "--cert", "pki/dashboard.crt", "--key", "pki/dashboard.key"]
    launch(rig, "reader", TOOLS / "bin/etcdctl", "--endpoints", https(SIDE), *keys, "watch", "--prefix", "/registry/blue/")
    shown = (rig.dir / "reader.log").read_text
    need(until(lambda: kv.put("/registry/blue/note", "hello") and "hello" in shown(), 20, 0.2), "the reader's watch does not work")

    if not CONTROL:
        cache.send_signal(signal.SIGSTOP)
    (rig.dir / "kinds.toml").write_text('[[collection]]\nplural = "pods"\n')
    rig.run(
        "collections", "apply", "kinds.toml", "--prefix", "/registry/blue/", "--tenant", "/registry/blue/", "--endpoints", url(ETCDS[0])
    )
    time.sleep(3)
    kv.put(KEY, f'{{"data": {{"password": "{PASSWORD}"}}}}')
    time.sleep(2)
    cache.send_signal(signal.SIGCONT)
    time.sleep(3)
    need("permission denied" in callers.etcdctl("dashboard", SIDE, "get", KEY)[1], "the key does not count as a secret")
    return ["a reader without the right to secrets was sent one that was written 3 s after its prefix was recorded"] * (PASSWORD in shown())


main(check)
