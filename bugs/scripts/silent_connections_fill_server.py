"""Clients without a certificate get at most three quarters of a server's connections, so an administrator still gets in.

A member with TLS has 1,024 descriptors, and so 640 connections. 700 are opened and send nothing. A write with a certificate must succeed.
CONTROL=1 opens 400.
"""

from alone import *


def check(rig):
    rig.run("certs", "--store=s=127.0.0.1", "--writer=w", "--admin=admin")
    tls = lambda name: ["--ca", "pki/ca.crt", "--cert", f"pki/{name}.crt", "--key", f"pki/{name}.key"]
    argv = ["prlimit", "--nofile=1024", TIDEMARK, "store", "--data-dir", "s", "--listen", f"127.0.0.1:{STORE}", *tls("s")]
    with open(rig.dir / f"{STORE}.log", "ab") as log:
        rig.processes.append(rig.founder.start(argv, stderr=log))
    rig.ready(STORE)
    put = lambda: subprocess.run(
        [TIDEMARK, "put", "--endpoints", f"https://127.0.0.1:{STORE}", *tls("w"), "k", "v"],
        cwd=rig.dir,
        capture_output=True,
        text=True,
        timeout=60,
    )
    need(put().returncode == 0, "no first write")
    silent = [socket.create_connection(("127.0.0.1", STORE)) for _ in range(400 if os.environ.get("CONTROL") else 700)]
    time.sleep(1)
    began, done = time.monotonic(), put()
    seconds = time.monotonic() - began
    return [f"beside {len(silent)} silent connections a write took {seconds:.1f} s: {(done.stdout + done.stderr).strip()[-150:]}"] * (
        done.returncode != 0 or seconds > 3
    )


main(check)
