"""A caller that etcd no longer admits must get no stored bytes from a cache.

A client of etcd writes an offer. etcd is then restarted without that client's CA, and a secret is created. With no certificate at all, the
former client asks the Kubernetes port for it. CONTROL=1 deletes the offer when the CA is removed. At the end an administrator writes
the offer again, and the same call must then be answered.
"""

import hashlib
import os
import socket
import ssl
import subprocess
import time

import rig as module
from etcdrig import Kv, pb
from rig import *

KEY, SECRET = "tidemark_peers_%2Fregistry%2F_192.0.2.1:6443", "/registry/secrets/default/later"


def without_certificate(rig):
    context, plain_dial = ssl.create_default_context(cafile=rig.dir / "ca.crt"), socket.create_connection
    context.set_alpn_protocols(["h2"])
    socket.create_connection = lambda *it: context.wrap_socket(plain_dial(*it), server_hostname="127.0.0.1")
    try:
        return Kv(CACHE, 10)
    finally:
        socket.create_connection = plain_dial


def openssl(rig, *args):
    return subprocess.run(["openssl", *args], cwd=rig.dir, check=True, capture_output=True).stdout


def secret_record(rig, public_key):
    fingerprint = hashlib.sha256(openssl(rig, "x509", "-in", "server.crt", "-outform", "DER")).digest()
    (rig.dir / "giver").write_bytes(f"https://127.0.0.1:{CACHE}\0".encode() + fingerprint)
    signature = openssl(rig, "pkeyutl", "-sign", "-rawin", "-inkey", "offer.key", "-in", "giver")
    client = without_certificate(rig)
    message = client.call("/tidemark.v1.Sharing/Scan", f1=public_key, f2=pb(f1=SECRET, f2=SECRET + "\0"), f7=signature)
    while message is not None and 3 not in message:
        message = client.receive()
    return message is not None and message[3, 3, 1] and message[3, 3, 3]


def check(rig):
    openssl(rig, "genpkey", "-algorithm", "ed25519", "-out", "offer.key")
    public_key = openssl(rig, "pkey", "-in", "offer.key", "-pubout", "-outform", "DER")[-32:]
    rig.certificate("old-ca", "/CN=old-ca", None, "basicConstraints=critical,CA:TRUE", "keyUsage=keyCertSign")
    rig.issue("former", "/CN=former", by="old-ca")
    for name in ("ca.crt", "old-ca.crt"):
        rig.append(name, to="both.crt")
    url = module.STORE_URL = f"https://127.0.0.1:{STORE}"

    def etcdctl(name, *args, stdin=b""):
        tls = ("--cacert", "ca.crt", "--cert", f"{name}.crt", "--key", f"{name}.key", "--dial-timeout", "2s", "--command-timeout", "2s")
        return rig.attempt(TOOLS / "bin/etcdctl", "--endpoints", url, *tls, *args, stdin=stdin).returncode == 0

    def start_etcd(trusted):
        peer = f"http://127.0.0.1:{PEER}"
        process = rig.spawn(
            "etcd", TOOLS / "bin/etcd", "--data-dir", "etcd", "--listen-client-urls", url, "--advertise-client-urls", url,
            "--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer, "--initial-cluster", f"default={peer}",
            "--cert-file", "server.crt", "--key-file", "server.key", "--client-cert-auth", "--trusted-ca-file", trusted,
        )  # fmt: skip
        need(until(lambda: etcdctl("admin", "get", "a"), 30), "etcd did not start")
        return process

    etcd = start_etcd("both.crt")
    rig.api_flags = ("--etcd-cafile", "ca.crt", "--etcd-certfile", "admin.crt", "--etcd-keyfile", "admin.key")
    rig.cache_flags = ("--peers", "always", "--upstream-ca", "ca.crt", "--upstream-cert", "admin.crt", "--upstream-key", "admin.key")
    rig.start_api()
    rig.grant_cache_rights()
    need(etcdctl("former", "put", KEY, stdin=pb(f3=public_key)), "the former client could not write")
    rig.kill(etcd)
    start_etcd("ca.crt")
    need(not etcdctl("former", "get", "a"), "etcd still admits the former client")
    if os.environ.get("CONTROL"):
        need(etcdctl("admin", "del", KEY), "cannot delete the offer")
    rig.start_cache()
    rig.write(f"{DEFAULT}/secrets", {"metadata": {"name": "later"}, "stringData": {"password": "hunter2-made-after-the-revocation"}})
    time.sleep(6)
    if record := secret_record(rig, public_key):
        print(f"got {record!r}")
        return ["a caller with no certificate, whom etcd refuses, read a secret that was made after its CA's removal"]
    need(etcdctl("admin", "put", KEY, stdin=pb(f3=public_key)), "cannot write the offer again")
    need(secret_record(rig, public_key), "the call fails even with a new offer")
    return []


main(check)
