"""The simulator's `lost_watches` counts only watches that no restart explains, and a node notices its cache's death within seconds.

A killed cache's kernel resets, once, each connection that has an unread request. If the network drops that one packet, the simulated
node hears nothing until its keepalive at 15 s, although bookmarks are due every 4 s. Its 14 watches then end together, long after the
restart, and get their changes 13 to 15 s late. Here a filter drops those resets, in a network namespace of its own (needs root and nft).
CONTROL=1 drops nothing. It uses 100 ports.
"""

from alone import *

WORKLOAD = """
extends = "nodes"
stores = 1
collections = { services.objects = 200, slices.objects = 200 }
clients.after_break = "relist"
readers.controllers.count = 0
readers.new-pods.lifetime_seconds = 1
readers.services.bytes_per_second = 10000  # As on a link that other relists fill.

[[phase]]
name = "sync"
seconds = 4
wait_for_fresh_seconds = 60

[[phase]]
name = "restart"
seconds = 10
# The short slowness leaves some requests unread, as the death of a large process does.
faults = [{ do = "slow-cache", speed = 0.02, seconds = 1.2 }, { do = "kill-caches", at = 1, seconds = 2 }]

[[phase]]
name = "later"
seconds = 16
"""


def check(rig):
    run = lambda *argv: subprocess.run([*map(str, argv)], cwd=rig.dir, check=True, capture_output=True)
    if not os.environ.get("CONTROL"):
        # A refused dial's reset has the sequence number 0, and the answer to a keepalive has no ACK. Both get through.
        rule = f"tcp sport {BASE + 20}-{BASE + 22} tcp flags == rst|ack tcp sequence != 0 drop"
        run("nft", f"table ip t {{ chain o {{ type filter hook output priority 0; {rule}; }}; }}")
    (rig.dir / "w.toml").write_text(WORKLOAD)
    argv = [TIDEMARK, "bench", "w.toml", "--scale", "0.05", "--base-port", str(BASE), "--data-dir", "cluster"]
    bench = subprocess.Popen(argv, cwd=rig.dir, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    try:
        output = bench.communicate(timeout=180)[0]
    finally:
        bench.send_signal(signal.SIGINT), bench.wait()
    need((rig.dir / "bench.json").exists(), output[-300:])
    groups = json.loads((rig.dir / "bench.json").read_text())["phases"][2]["groups"].values()
    ended, lost = (sum(group.get(name, 0) for group in groups) for name in ("interruptions", "lost_watches"))
    print(f"  from 9 s after the kill on, {ended:.0f} watches ended, and {lost:.0f} were counted as lost")
    return [f"{lost:.0f} watches ended 15 s after the kill, and count as having no cause"] * (lost > 0)


if os.environ.get("IN_NAMESPACE") != "1":
    if subprocess.run(["unshare", "--net", "true"]).returncode:
        print("SET-UP FAILED lost_reset_counts_as_lost_watch: no network namespace can be made")
        sys.exit(2)
    os.execvpe("unshare", ["unshare", "--net", sys.executable, "-B", *sys.argv], os.environ | {"IN_NAMESPACE": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"])
main(check)
