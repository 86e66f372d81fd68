"""A rolling restart of etcd ends no watch and fails no lock waiter at a cache: the stream ends with Unavailable, and is resumed.

etcd has TLS on its client port, as under kubeadm, and each member gets SIGTERM in turn. etcdctl watches a key outside --prefix and waits
for a lock there, at the cache. Another etcdctl watches a cached key. All three must still work afterwards. CONTROL=1 uses SIGKILL instead.

A watch straight at etcd is no control: etcdctl gives it up if it resumes on a member that knows no leader at that moment.
"""

import os
import subprocess
import time

from etcdrig import ETCD, ETCDS, FULL, SIDE, TOOLS, launch, main, need, until, url

SECURE = ",".join(f"https://127.0.0.1:{port}" for port in ETCDS)
AT_ETCD = [TOOLS / "bin/etcdctl", "--cacert", "ca.crt", "--cert", "all.crt", "--key", "all.key", "--endpoints", SECURE]
AT_CACHE = [TOOLS / "bin/etcdctl", "--endpoints", url(SIDE)]


def certificate(rig, name, subject, signer, *extensions):
    (rig.dir / "openssl.cnf").write_text("[req]\ndistinguished_name=dn\n[dn]\n")
    argv = ["openssl", "req", "-x509", "-config", "openssl.cnf", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
    argv += ["-subj", subject, "-keyout", f"{name}.key", "-out", f"{name}.crt", *signer]
    subprocess.run(argv + [word for it in extensions for word in ("-addext", it)], cwd=rig.dir, check=True, capture_output=True)


def check(rig):
    certificate(rig, "ca", "/CN=ca", [], "basicConstraints=critical,CA:TRUE", "keyUsage=keyCertSign")
    uses = "basicConstraints=CA:FALSE", "subjectAltName=IP:127.0.0.1", "extendedKeyUsage=serverAuth,clientAuth"
    certificate(rig, "all", "/CN=all", ["-CA", "ca.crt", "-CAkey", "ca.key"], *uses)
    cluster = ",".join(f"e{port}={url(port + 3)}" for port in ETCDS)

    def member(port):
        own = f"https://127.0.0.1:{port}"
        return launch(
            rig, port, ETCD, "--name", f"e{port}", "--data-dir", f"e{port}", "--initial-cluster", cluster,
            "--listen-client-urls", own, "--advertise-client-urls", own, "--listen-peer-urls", url(port + 3),
            "--initial-advertise-peer-urls", url(port + 3),
            "--cert-file", "all.crt", "--key-file", "all.key", "--trusted-ca-file", "ca.crt", "--client-cert-auth",
        )  # fmt: skip

    def ask(*args):
        run = lambda: subprocess.run([*map(str, AT_ETCD), *args], cwd=rig.dir, capture_output=True, text=True)
        answer = until(lambda: (done := run()).returncode == 0 and done, 30)
        need(answer, f"etcdctl {args[0]} failed")
        return answer.stdout

    members = {port: member(port) for port in ETCDS}
    ask("put", "/registry/a", "1")
    tls = "--insecure", "--upstream-ca", "ca.crt", "--upstream-cert", "all.crt", "--upstream-key", "all.key"
    rig.spawn(FULL, "cache", "--upstream", SECURE, "--etcd-listen", f"127.0.0.1:{SIDE}", *tls)
    rig.ready(FULL)
    ask("put", "/app/lock/holder", "")
    clients = {
        "the watch of a passed-on key": launch(rig, "the watch of a passed-on key", *AT_CACHE, "watch", "/app/a"),
        "the watch of a cached key": launch(rig, "the watch of a cached key", *AT_CACHE, "watch", "/registry/a"),
        "the lock waiter": launch(rig, "the lock waiter", *AT_CACHE, "lock", "--ttl", 120, "/app/lock"),
    }
    log = lambda name: (rig.dir / f"{name}.log").read_text()

    def both_watches_get(value):
        ask("put", "/app/a", value), ask("put", "/registry/a", value)
        return all(value in log(name) for name in clients if "watch" in name)

    need(until(lambda: both_watches_get("before"), 30), "the watches did not open")
    need(until(lambda: len(ask("get", "--prefix", "--keys-only", "/app/lock/").split()) == 2, 30), "nobody waits for the lock")
    # The stream may also be cut before etcd ends it, which does no harm. So there are two rounds.
    for port in ETCDS * 2:
        members[port].kill() if os.environ.get("CONTROL") else members[port].terminate()
        members[port].wait()
        members[port] = member(port)
        ask("endpoint", "health")
        time.sleep(1)
        if ended := [name for name, client in clients.items() if client.poll() is not None]:
            said = lambda name: " ".join(log(name).splitlines()[-2:])[:120]
            return [f"{name} ended for good: {said(name)}" for name in ended]
    if not until(lambda: both_watches_get("afterwards"), 30):
        return ["a watch gets no more events"]
    ask("del", "/app/lock/holder")
    has_lock = lambda: any(line.startswith("/app/lock/") for line in log("the lock waiter").splitlines())
    return ["the waiter does not get the free lock"] * (not until(has_lock, 30))


main(check)
