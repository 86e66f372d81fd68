"""Right: a member whose disk stalls "sends its clients to the others" (docs/storage.md).

A follower's disk has stalled for 10 s. A new Lock call there must succeed, or be refused as a put is, in the only words
after which etcd's Go client tries its next endpoint. Needs cc and curl. CONTROL=1 leaves the stall out.
"""

import subprocess
import time
from urllib.parse import unquote

from etcdrig import SETTINGS, STORE, Kv, main, metric, need, pb, url
from plain_settings import CONTROL

PORTS = [STORE, STORE + 1, STORE + 2]
REFERRAL = "there is no connection available"
STALLING_DISK = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
    while (access(getenv("STALL"), F_OK) == 0) usleep(10000);
    return syscall(SYS_fdatasync, fd);
}
"""


def refusal(port, method, message):
    """Empty if the call succeeds."""
    argv = ["curl", "-si", "-m20", "--noproxy", "*", "--http2-prior-knowledge", "-Hcontent-type: application/grpc", "--data-binary", "@-"]
    framed = b"\0" + len(message).to_bytes(4, "big") + message
    answer = subprocess.run([*argv, url(port) + method], input=framed, capture_output=True).stdout.decode("latin-1")
    need("grpc-status" in answer, f"{method} got no status")
    return unquote(answer.partition("grpc-message: ")[2].partition("\r")[0])


def check(rig):
    subprocess.run(["cc", "-shared", "-fPIC", "-o", rig.dir / "stall.so", "-xc", "-"], input=STALLING_DISK, text=True, check=True)
    members = ",".join(f"s{port}={url(port)}" for port in PORTS)
    for port in PORTS:
        SETTINGS.update(LD_PRELOAD=str(rig.dir / "stall.so"), STALL=f"stall{port}")
        rig.spawn(port, "store", "--data-dir", f"s{port}", "--name", f"s{port}", "--members", members)
    del SETTINGS["LD_PRELOAD"]
    for port in PORTS:
        rig.ready(port)
    stalled, _, leader = sorted(PORTS, key=lambda port: metric(port, "tidemark_raft_is_leader"))
    kv = Kv(leader)
    if not CONTROL:
        (rig.dir / f"stall{stalled}").touch()
    for _ in range(40):
        kv.put("/other", "x")
        time.sleep(0.25)
    need(refusal(stalled, "/etcdserverpb.KV/Put", pb(f1="/key")) in ("", REFERRAL), "a put was not sent elsewhere")
    lease = kv.call("Lease/LeaseGrant", f1=60)[2]
    why = refusal(stalled, "/v3lockpb.Lock/Lock", pb(f1="free", f2=lease))
    return [] if why in ("", REFERRAL) else [f"a new Lock call failed with {why!r}"]


main(check)
