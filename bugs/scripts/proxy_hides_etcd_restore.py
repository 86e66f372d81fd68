"""A running cache must notice a restore of etcd behind an HTTP/2 proxy, as it does behind a TCP proxy.

HAProxy ($HAPROXY) keeps the cache's connections open while etcd is down. etcd is restored with default flags, and takes four writes
at another port before it returns to its own. A consistent list must then be refused, or be what etcd has. CONTROL=1 uses `mode tcp`.
"""

from etcdrig import ETCDS, TOOLS, Kv, etcd, etcdctl, healthy, launch, names, spawn_etcd
from alone import *

PORT, ASIDE, PROXY = ETCDS[0], BASE + 1, BASE + 2


def check(rig):
    [server] = etcd(rig)
    mode, h2 = ("tcp", "") if os.environ.get("CONTROL") else ("http", "proto h2")
    (rig.dir / "haproxy.cfg").write_text(
        f"global\n nbthread 1\n maxconn 100\ndefaults\n mode {mode}\n timeout connect 1s\n timeout client 1h\n timeout server 1h\n"
        f"listen etcd\n bind 127.0.0.1:{PROXY} {h2}\n server one 127.0.0.1:{PORT} {h2}\n"
    )
    launch(rig, PROXY, os.environ.get("HAPROXY", "haproxy"), "-db", "-f", "haproxy.cfg")
    put = lambda port, name: Kv(port).put(f"/registry/pods/ns/{name}", pod(name))
    put(PORT, "kept")
    need(etcdctl(PORT, "snapshot", "save", rig.dir / "backup").returncode == 0, "no backup")
    rig.stores = [PROXY]
    rig.cache(FULL)
    put(PORT, "lost")
    need(names(FULL) == ["kept", "lost"], "the cache did not fill")
    rig.kill(server)
    shutil.rmtree(rig.dir / f"e{PORT}")
    peers = ["--name", f"e{PORT}", "--initial-cluster", f"e{PORT}={url(PORT + 3)}", "--initial-advertise-peer-urls", url(PORT + 3)]
    subprocess.run(
        [TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", "--data-dir", f"e{PORT}", *peers],
        cwd=rig.dir,
        check=True,
        capture_output=True,
    )
    server = spawn_etcd(rig, PORT, [PORT], "--listen-client-urls", url(ASIDE))
    healthy(ASIDE)
    written = ["new1", "new2", "new3", "new4"]
    [put(ASIDE, name) for name in written]
    server.terminate()
    server.wait()
    etcd(rig)
    listed = until(lambda: names(FULL), 20)
    time.sleep(10)
    wrong = [pods for pods in (listed, names(FULL)) if pods not in (None, ["kept", *written])]
    return (
        [f"a consistent list gave {wrong[-1]}{', 10 s later too' * (len(wrong) - 1)}, and etcd has {['kept', *written]}"] if wrong else []
    )


main(check)
