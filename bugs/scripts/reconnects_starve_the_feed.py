"""A fleet that a link could carry before an edge's restart is fresh again within 40 s after it.

One edge serves 2,700 agents, which back off as client-go does, over a link that sends 2,300 packets a second and queues 1,200. Their dials
fill that queue, so the edge's feed does not open in time. The edge refuses them and closes their connections, so they dial again.
CONTROL=1 gives the edge a link of its own to the store. It needs root, ip and tc, and runs in namespaces of its own.
"""

import re

from alone import *

WORKLOAD = """
extends = "restarts"
nodes = 2700
clients.retry = "client-go"
readers = { agents.count = 2700, controllers.count = 0 }
collections.pods = { objects = 5400, mean_bytes = 3000, writes_per_second = 200 }

[[phase]]
name = "sync"
seconds = 20
wait_for_fresh_seconds = 60

[[phase]]
name = "resume"
seconds = 46
faults = [{ do = "kill-caches", at = 0.5, seconds = 2 }]
"""


def check(rig):
    run = lambda line: subprocess.run(line.split(), check=True)
    run("mount -t tmpfs tmpfs /run"), run("ip netns add edge"), run("ip address add 10.7.0.1/32 dev lo")
    for n in (1, 2):
        run(f"ip link add name to{n} mtu 60000 type veth peer name eth{n} mtu 60000 netns edge")
        run(f"ip address add 10.9.{n}.1/24 dev to{n}"), run(f"ip link set to{n} up")
        run(f"ip -n edge address add 10.9.{n}.2/24 dev eth{n}"), run(f"ip -n edge link set eth{n} up")
    run("ip -n edge route add default via 10.9.1.1")
    run(f"ip -n edge route add 10.7.0.1/32 via 10.9.{2 if os.environ.get('CONTROL') else 1}.1")
    run("tc -n edge qdisc add dev eth1 root handle 1: stab overhead 6000 mtu 70000 tsize 2048 tbf rate 14mbps burst 1m limit 1m")
    run("tc -n edge qdisc add dev eth1 parent 1:1 pfifo limit 1200")

    def start(*argv):
        argv = [*map(str, argv)]
        with open(rig.dir / "servers.log", "ab") as log:
            rig.processes.append(rig.founder.start(argv, stdout=log, stderr=log))
        return {"pid": rig.processes[-1].pid, "argv": argv}

    store, edge = f"10.7.0.1:{STORE}", f"10.9.1.2:{EDGE}"
    stores = [
        {"name": "store", "endpoint": f"http://{store}", **start(TIDEMARK, "store", "--listen", store, "--data-dir", "store", "--insecure")}
    ]
    argv = [
        shutil.which("ip"),
        "netns",
        "exec",
        "edge",
        TIDEMARK,
        "cache",
        "--edge",
        "--listen",
        edge,
        "--upstream",
        f"http://{store}",
        "--insecure",
    ]
    caches = [{"name": "edge", "http": f"http://{edge}", "edge": True, **start(*argv)}]
    (rig.dir / "cluster.json").write_text(json.dumps({"stores": stores, "caches": caches}))
    (rig.dir / "w.toml").write_text(WORKLOAD)
    time.sleep(2)
    bench = subprocess.Popen(
        [TIDEMARK, "bench", "w.toml", "--cluster", "cluster.json"],
        cwd=rig.dir,
        stderr=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        text=True,
    )
    rig.processes.append(bench)
    stale = {"sync": [], "resume": []}
    for line in bench.stderr:
        rig.processes[1].poll()
        if found := re.match(r" +(\w+) +(\d+) s:.* (\d+) followers not fresh", line):
            stale[found[1]].append(int(found[3]))
            if found[1] == "resume" and int(found[2]) >= 42:
                break
    need(stale["resume"] and stale["sync"][-1] < 270, f"the link did not carry the fleet before the restart: {stale}")
    print(f"  agents that were not fresh, every 2 s from the kill on: {stale['resume']}")
    return [f"{stale['resume'][-1]} of 2700 agents were not fresh 40 s after the restart"] * (stale["resume"][-1] > 270)


if os.getpid() != 1:
    unshare = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
    if subprocess.run([*unshare, "true"]).returncode:
        print("SET-UP FAILED reconnects_starve_the_feed: no namespaces can be made")
        sys.exit(2)
    os.execvp("unshare", [*unshare, sys.executable, "-B", *sys.argv])
subprocess.run(["ip", "link", "set", "lo", "up"])
main(check)
