"""The cache never passes a write on twice if the first attempt may have arrived (kubernetes-operations.md: When kube-apiserver fails).

The cache reaches two kube-apiservers through HAProxy in `mode http`. Clients create config maps with generated names, each
with a number of its own, while one kube-apiserver at a time is stopped. No number may be stored twice. Cases (both by default):
  killed    with SIGKILL
  graceful  with SIGTERM and no HAProxy. The cache must know the outcome of every write then
"""

import itertools
from collections import Counter

from rig import *

MAPS, PROXY = f"{DEFAULT}/configmaps", MOCK


def start_haproxy(rig):
    """It ends TLS, so it shows kube-apiserver the certificate that the cache has shown to it."""
    for name in ("server", "proxy", "tidemark"):
        for extension in ("crt", "key"):
            rig.append(f"{name}.{extension}", to=f"{name}.pem")
    for name in ("ca", "proxy-ca"):
        rig.append(f"{name}.crt", to="both.crt")
    config = (
        "global\n nbthread 1\n maxconn 900\ndefaults\n mode http\n retries 0\n timeout connect 1s\n timeout client 1h\n timeout server 1h\n"
        f"frontend api\n bind 127.0.0.1:{PROXY} ssl crt server.pem ca-file both.crt verify optional alpn h2,http/1.1\n"
        " use_backend proxy if { ssl_c_s_dn(cn) front-proxy-client }\n use_backend tidemark if { ssl_c_s_dn(cn) tidemark }\n"
        " default_backend bare\n"
    )
    for name, shown in ("proxy", "crt proxy.pem"), ("tidemark", "crt tidemark.pem"), ("bare", ""):
        config += f"backend {name}\n balance roundrobin\n"
        config += "".join(f" server s{it} 127.0.0.1:{it} ssl ca-file ca.crt {shown} alpn h2 check inter 200\n" for it in (API, SPARE))
    (rig.dir / "haproxy.cfg").write_text(config)
    rig.wait_ready("haproxy", rig.spawn("haproxy", "haproxy", "-db", "-f", "haproxy.cfg"), lambda: rig.call(PROXY, "/readyz"))


def run(rig, stop, is_behind_haproxy):
    def start(port):
        server = rig.spawn(f"api-{port}", *rig.api_argv(port))
        rig.wait_ready(f"api-{port}", server, lambda: rig.call(port, "/readyz"))
        return server

    def write():
        conn = rig.connect(CACHE)
        while not done.is_set():
            body = {"metadata": {"generateName": "made-"}, "data": {"number": str(next(numbers))}}
            statuses.append(ask(conn, MAPS, "POST", body).status)
            time.sleep(0 if statuses[-1] == 201 else 0.1)

    rig.api_flags = ("--shutdown-watch-termination-grace-period", "1s")
    rig.start_etcd()
    servers = {port: start(port) for port in (API, SPARE)}
    rig.grant_cache_rights()
    if is_behind_haproxy:
        start_haproxy(rig)
    rig.cache_flags = ("--apiservers", ",".join(f"https://127.0.0.1:{it}" for it in ([PROXY] if is_behind_haproxy else servers)))
    rig.start_cache()
    statuses, numbers = [], itertools.count()
    for port in (API, SPARE, API, SPARE):
        done = threading.Event()
        writers = [threading.Thread(target=write, daemon=True) for _ in range(32)]
        for writer in writers:
            writer.start()
        time.sleep(1.5)
        servers[port].send_signal(stop)
        servers[port].wait()
        done.set()
        for writer in writers:
            writer.join()
        servers[port] = start(port)
    stored = Counter(it["data"]["number"] for it in rig.call(API, MAPS).json()["items"])
    print(f"  statuses: {dict(Counter(statuses))}")
    need(statuses.count(201) > 100, "too few writes were confirmed")
    twice, failed = sum(count > 1 for count in stored.values()), statuses.count(502)
    return [f"{twice} writes took effect twice"] * bool(twice) + [f"{failed} writes got 502"] * bool(failed and stop == signal.SIGTERM)


def killed(rig):
    return run(rig, signal.SIGKILL, is_behind_haproxy=True)


def graceful(rig):
    return run(rig, signal.SIGTERM, is_behind_haproxy=False)


main(killed, graceful)
