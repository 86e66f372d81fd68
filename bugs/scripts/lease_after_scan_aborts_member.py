"""No call, and no order of calls, stops a member.

Three members. On one connection to a follower, a client that only reads calls Refill.Scan, and then LeaseTimeToLive for a
lease that exists. Both must be answered, and the member must live. The same is then done to the other follower.
CONTROL=1 makes the second call on a connection of its own.
"""

from bulk import *


def ask(client, path, message):
    stream = client.open(path, "POST", framed(message), GRPC)
    until(lambda: stream.ending, 10)
    return stream


def check(rig):
    members = dict(zip((STORE, STORE + 1, STORE + 2), rig.three_stores()))
    calls(STORE, "Lease/LeaseGrant", [field(1, 600) + field(2, 7)])
    leads = lambda port: f'leader="s{port}"' in (rig.dir / f"{STORE}.log").read_text().rsplit("new leader", 1)[-1].splitlines()[0]
    followers = [port for port in members if not leads(port)]
    need(len(followers) == 2, "there is no leader")
    for port in followers:
        client = h2lite.Client(port)
        need(ask(client, "/tidemark.v1.Refill/Scan", field(1, "/registry/pods/") + field(2, "/registry/pods0")).body, "Scan failed")
        client = h2lite.Client(port) if os.environ.get("CONTROL") else client
        answer = ask(client, "/etcdserverpb.Lease/LeaseTimeToLive", field(1, 7))
        until(lambda: members[port].poll() is not None, 2)
        said = [line for line in (rig.dir / f"{port}.log").read_text().splitlines() if "Tokio" in line]
        print(f"follower {port}: LeaseTimeToLive {answer.ending} with {len(answer.body)} bytes; exit code {members[port].poll()}", *said)
    dead = sum(it.poll() is not None for it in members.values())
    return [f"two reads on one connection aborted {dead} of 3 members"] if dead else []


main(check)
