"""Right: "An open watch of quiet keys is not cancelled for its age" (docs/etcd-api.md).

A client watches a quiet key outside a cache's prefix, until the store has compacted the watch's start. The cache's certificate is renewed
in time, and the old one expires. Nothing restarts. The watch must get the key's next change.
CONTROL=1 starts the cache with the renewed certificate.
"""

import datetime
import shutil
import socket
import ssl
import subprocess
import time
from unittest import mock

from etcdrig import FULL, SIDE, STORE, Kv, main, need, until
from operator_rig import CONTROL

KEY = "/elections/leader"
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


def check(rig):
    rig.run("certs", "--dir", "pki", "--store", "store=127.0.0.1", "--cache", "cache=127.0.0.1", "--admin", "admin")
    rig.store(*flags("store"), "--history-age", "3s")
    shutil.copy(rig.dir / "pki/cache.crt", rig.dir / "renewed.crt")
    end = time.time() + 20
    if not CONTROL:
        shorten(rig, "cache", end)
    rig.spawn(FULL, "cache", "--upstream", f"https://127.0.0.1:{STORE}", "--etcd-listen", f"127.0.0.1:{SIDE}", *flags("cache"))
    rig.ready(FULL)

    store, watcher = client(rig, STORE), client(rig, SIDE)
    written = store.put(KEY, "first")
    need(watcher.watch(KEY, written + 1)[3] and time.time() < end - 3, "the watch was not created in time")
    shutil.copy(rig.dir / "renewed.crt", rig.dir / "pki/cache.crt")
    need(CONTROL or until(lambda: "reloaded the certificates" in (rig.dir / f"{FULL}.log").read_text(), 5), "no renewal")
    while time.time() < end + 15:
        store.put("/other", "x")
        time.sleep(0.2)
    need(store.call("KV/Range", f1=KEY, f4=written + 2) is None, "the store does not compact")
    store.put(KEY, "second")
    response = watcher.receive()
    if response and response[5]:
        return [f"the open watch was cancelled as compacted, {response[5] - written} revisions after its key's last change"]
    return [] if response and response.each(11) else ["the watch has ended"]


main(check)
