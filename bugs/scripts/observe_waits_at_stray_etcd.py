"""Right: only a server that the cache trusts takes its calls, so Observe names the election's true leader (E11).

Three etcd members behind HAProxy (`mode tcp`) are the cache's --upstream. One member comes back empty, as a cluster
of its own. The cache goes on following the two others. CONTROL=1: that member stays down.
"""

from alone import *
from etcdrig import SIDE, Kv, etcd, healthy, launch, spawn_etcd

PROXY, E = BASE + 3, "/v3electionpb.Election/"


def check(rig):
    members, ports = etcd(rig, 3), rig.stores
    (rig.dir / "haproxy.cfg").write_text(
        "global\n nbthread 1\n maxconn 200\ndefaults\n mode tcp\n retries 3\n option redispatch 1\n timeout connect 1s\n timeout client 1h\n"
        f" timeout server 1h\nlisten store\n bind 127.0.0.1:{PROXY}\n balance roundrobin\n"
        + "".join(f" server s{it} 127.0.0.1:{it}\n" for it in ports)
    )
    launch(rig, PROXY, os.environ.get("HAPROXY", "haproxy"), "-db", "-f", "haproxy.cfg")
    rig.stores = [PROXY]
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    rig.kill(members[2]), time.sleep(4)
    lease = Kv(SIDE).call("Lease/LeaseGrant", f1=600)[2]
    if not os.environ.get("CONTROL"):
        shutil.rmtree(rig.dir / f"e{ports[2]}")
        spawn_etcd(rig, ports[2], [ports[2]], "--listen-peer-urls", url(BASE + 4)), healthy(ports[2])
    need(Kv(SIDE).call(E + "Campaign", f1="vote", f2=lease, f3="true leader"), "no campaign")
    seen = []
    for _ in range(6):
        kv = Kv(SIDE, 4)
        try:
            answer = kv.call(E + "Observe", f1="vote")
            seen.append(answer[2, 5].decode() if answer else "error")
        except TimeoutError:
            seen.append("silence")
    print(seen, "Leader:", Kv(SIDE).call(E + "Leader", f1="vote")[2, 5], "/readyz", get(FULL, "/readyz")[0])
    return [f"{seen.count('silence')} of 6 observers hear nothing of the leader, and get no error"] * ("silence" in seen)


main(check)
