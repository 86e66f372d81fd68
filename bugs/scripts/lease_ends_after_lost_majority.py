"""After an election or a loss of the majority every lease starts its TTL afresh, because nobody could renew it meanwhile.

Both followers are killed when a lease of 10 s has 0.7 s left. Its holder tries to renew it at its follower from then on, and is
refused. The followers are back 6 s later, and there is an election. CONTROL=1 kills them when the lease has 6 s left.
"""

import os
import time

from etcdrig import BASE, Kv, main, need, until, url

CONTROL = os.environ.get("CONTROL") == "1"
PORTS, TTL = [BASE, BASE + 1, BASE + 2], 10


def renew(port, lease):
    """The TTL in the answer, or None without one."""
    try:
        answer = Kv(port, 2).call("Lease/LeaseKeepAlive", f1=lease)
        return answer and answer[3]
    except OSError:
        return None


def check(rig):
    running = dict(zip(PORTS, rig.three_stores()))
    members = ",".join(f"s{port}={url(port)}" for port in PORTS)
    statuses = {port: Kv(port).call("Maintenance/Status") for port in PORTS}
    followers = [port for port, status in statuses.items() if status[4] != status[1, 2]]
    need(len(followers) == 2, "there is no leader")
    kv = Kv(followers[0])
    lease, granted = kv.call("Lease/LeaseGrant", f1=TTL)[2], time.monotonic()
    kv.put("/lock", "mine", lease)
    time.sleep(granted + TTL - (6 if CONTROL else 0.7) - time.monotonic())
    need(kv.call("KV/Range", f1="/lock")[4] == 1, "the key went before the fault")
    rig.kill(*(running[port] for port in followers))
    need(renew(followers[0], lease) is None, "a dead member answered")
    time.sleep(6)
    for port in followers:
        rig.spawn(port, "store", "--data-dir", f"s{port}", "--name", f"s{port}", "--members", members)
    answers = []
    need(until(lambda: answers.append(renew(followers[0], lease)) or answers[-1] is not None, 30, 0.01), "the store did not come back")
    terms = statuses[followers[0]][6], Kv(followers[0]).call("Maintenance/Status")[6]
    keys = Kv(followers[0]).call("KV/Range", f1="/lock")[4]
    print(f"term {terms[0]} -> {terms[1]}; the first renewal that was answered got a TTL of {answers[-1]}; {keys} key is left")
    return [] if answers[-1] == TTL and keys else ["the lease and its key were gone the moment that the majority was back"]


main(check)
