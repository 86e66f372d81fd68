"""Right: recording a prefix "guards its secrets a second later" (docs/collections.md), so a plain `--writer` is never shown them.

A cache in front of etcd is paused for 4 s. Meanwhile the operator records a prefix, waits 3 s, and copies a secret there. A writer then sends
a transaction that puts a key of its own and gets the prefix. Its answer must not have the secret. With CONTROL=1 the transaction only gets.
"""

import signal
import socket
import time
from unittest.mock import patch

from callers import CONTROL, Callers
from etcdrig import ETCDS, FULL, SIDE, Kv, end_of, etcd, main, need, pb, pod, url

KEY, PASSWORD = "secrets/default/database", "aHVudGVyMg=="


def check(rig):
    etcd(rig)
    kv, callers = Kv(ETCDS[0]), Callers(rig, "--writer", "app")
    kv.put("/registry/pods/default/web", pod("web"))
    cache = callers.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}", upstream=url(ETCDS[0]))
    tls = callers.tls("app")
    tls.set_alpn_protocols(["h2"])
    secured = tls.wrap_socket(socket.create_connection(("127.0.0.1", SIDE), 30), server_hostname="127.0.0.1")
    with patch("socket.create_connection", return_value=secured):
        app = Kv(SIDE)

    def is_shown(prefix: str) -> bool:
        steps = [pb(f2=pb(f1="/apps/seen", f2="1"))] * (not CONTROL) + [pb(f1=pb(f1=prefix, f2=end_of(prefix)))]
        need(app.call("KV/Txn", f2=steps), "the transaction fails at first")

        cache.send_signal(signal.SIGSTOP)
        (rig.dir / "kinds.toml").write_text('[[collection]]\nplural = "pods"\n')
        rig.run("collections", "apply", "kinds.toml", "--prefix", prefix, "--tenant", prefix, "--endpoints", url(ETCDS[0]))
        time.sleep(3)
        kv.put(prefix + KEY, f'{{"data": {{"password": "{PASSWORD}"}}}}')
        app.open("KV/Txn")
        app.is_write = False  # No thread may share the TLS socket.
        app.send(pb(f2=steps), last=True)
        time.sleep(0.5)
        cache.send_signal(signal.SIGCONT)
        answer = app.receive()
        need("permission denied" in callers.etcdctl("app", SIDE, "get", prefix + KEY)[1], "the key does not count as a secret")
        return PASSWORD in repr(answer)

    # The call races with the next reading of the rules.
    was_shown = any(is_shown(f"/blue{number}/") for number in range(6))
    return ["a writer without the right to secrets got one that was written 3 s after its prefix was recorded"] * was_shown


main(check)
