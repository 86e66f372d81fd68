"""Right: a cache whose certificate was renewed in time (docs/security.md, Rotation) serves on when the old one expires. Its clients' calls go on.

A cache starts with a certificate that lasts 15 s. Through it, a client with a good certificate waits for a lock, and watches
a key outside the prefix. The certificate is then renewed. Both calls must still be there 20 s after the old one's end.
CONTROL=1 starts the cache with the renewed certificate.
"""

import datetime
import shutil
import socket
import ssl
import subprocess
import time
from unittest import mock

from etcdrig import FULL, SIDE, STORE, Kv, main, need, pb, until
from operator_rig import CONTROL

LOCK = "/v3lockpb.Lock/Lock"
AUTHORITY = """[ca]
default_ca = own
[own]
database = index
new_certs_dir = .
rand_serial = yes
default_md = sha256
copy_extensions = copy
policy = names
[names]
organizationName = optional
commonName = supplied
"""


def flags(name):
    return ["--ca", "pki/ca.crt", "--cert", f"pki/{name}.crt", "--key", f"pki/{name}.key"]


def shorten(rig, name, end):
    (rig.dir / "authority.cnf").write_text(AUTHORITY)
    (rig.dir / "index").touch()
    date = datetime.datetime.fromtimestamp(end, datetime.UTC).strftime("%y%m%d%H%M%SZ")
    for command in (
        f"x509 -x509toreq -copy_extensions copy -in pki/{name}.crt -signkey pki/{name}.key -out request",
        f"ca -batch -notext -config authority.cnf -cert pki/ca.crt -keyfile pki/ca.key -enddate {date} -in request -out pki/{name}.crt",
    ):
        subprocess.run(["openssl", *command.split()], cwd=rig.dir, check=True, capture_output=True)


def client(rig, port):
    context = ssl.create_default_context(cafile=rig.dir / "pki/ca.crt")
    context.load_cert_chain(rig.dir / "pki/admin.crt", rig.dir / "pki/admin.key")
    context.set_alpn_protocols(["h2"])
    secured = context.wrap_socket(socket.create_connection(("127.0.0.1", port), 3), server_hostname="127.0.0.1")
    with mock.patch("socket.create_connection", return_value=secured):
        return Kv(port)


def has_ended(call):
    try:
        return call.receive() is None
    except TimeoutError:
        return False


def check(rig):
    rig.run("certs", "--dir", "pki", "--store", "store=127.0.0.1", "--cache", "cache=127.0.0.1", "--admin", "admin")
    rig.store(*flags("store"))
    shutil.copy(rig.dir / "pki/cache.crt", rig.dir / "renewed.crt")
    end = time.time() + 15
    if not CONTROL:
        shorten(rig, "cache", end)
    rig.spawn(FULL, "cache", "--upstream", f"https://127.0.0.1:{STORE}", "--etcd-listen", f"127.0.0.1:{SIDE}", *flags("cache"))
    rig.ready(FULL)

    store, waiter, watcher = client(rig, STORE), client(rig, SIDE), client(rig, SIDE)
    held, waiting = (store.call("Lease/LeaseGrant", f1=300)[2] for _ in range(2))
    need(store.call(LOCK, f1="lock", f2=held), "no lock")
    waiter.open(LOCK)
    waiter.send(pb(f1="lock", f2=waiting), last=True)
    need(watcher.watch("/outside/"), "no watch")

    def is_in_line():
        return store.call("KV/Range", f1=f"lock/{waiting:x}")[4]

    need(until(is_in_line, 5) and time.time() < end - 3, "the waiter did not join in time")
    shutil.copy(rig.dir / "renewed.crt", rig.dir / "pki/cache.crt")
    need(CONTROL or until(lambda: "reloaded the certificates" in (rig.dir / f"{FULL}.log").read_text(), 5), "no renewal")
    faults = []
    if until(lambda: not is_in_line(), end + 20 - time.time(), 0.5):
        faults.append(f"{time.time() - end:.0f} s after the end of the cache's old certificate, a lock's waiter lost its place")
    return faults + ["its call failed"] * has_ended(waiter) + ["a forwarded watch ended"] * has_ended(watcher)


main(check)
