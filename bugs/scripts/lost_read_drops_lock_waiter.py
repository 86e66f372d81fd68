"""Right: "In front of etcd the cache runs the call, so it survives the loss of a member" (docs/etcd-api.md, Locks and elections).

A client waits for a lock at a cache in front of three members of etcd. On the same connection it reads 30 MB outside the cache's prefix by Range. The
member that answers is killed meanwhile. The read may fail, but the client must keep its place in the line. CONTROL=1 lets the read end first.
"""

import os

from etcdrig import BASE, ETCDS, FULL, SIDE, Kv, etcd, main, need, pb, until
from member_relay import Relay

CONTROL, LOCK = os.environ.get("CONTROL") == "1", "/v3lockpb.Lock/Lock"


def check(rig):
    members, direct = etcd(rig, 3), Kv(ETCDS[0])
    for number in range(30):
        direct.put(f"/app/{number}", "v" * 1_000_000)
    rig.stores = [BASE, BASE + 1, BASE + 2]
    links = [Relay(port, to) for port, to in zip(rig.stores, ETCDS)]
    for link in links:
        link.delay = 0.002
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    holder, lease = (direct.call("Lease/LeaseGrant", f1=600)[2] for _ in range(2))
    need(direct.call(LOCK, f1="lock", f2=holder), "the holder got no lock")
    client = Kv(SIDE)
    client.open(LOCK)
    client.send(pb(f1="lock", f2=lease), last=True)
    is_waiting = lambda: until(lambda: Kv(SIDE).call("KV/Range", f1=f"lock/{lease:x}"), 20)[4]
    need(until(is_waiting, 10), "the client does not wait")
    client.open("KV/Range")
    client.send(pb(f1="/app/", f2="/app0"), last=True)
    while not client.ended and (CONTROL or len(client.body) < 1 << 20):
        client.pump()
    rig.kill(members[max(range(3), key=lambda at: links[at].brought)])
    ending = "stayed open"
    try:
        client.receive()
    except ConnectionError as error:
        ending = f"broke ({error!r})"
    return [f"the client's connection to the cache {ending}, and its Lock has lost its place"] * until(lambda: not is_waiting(), 8)


main(check)
