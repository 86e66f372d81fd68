"""Right: a cache whose --upstream is one address with several healthy caches behind it passes writes on, as 0.4.0 does.

One store, two full caches, a TCP balancer (HAProxy, `balance leastconn`) in front of their etcd ports, and a
third cache behind that. Nothing fails. The third cache is started up to four times, since it depends on where its connections land.
CONTROL=1 puts only one cache behind the balancer. EDGE=1 makes the third an edge. BALANCE names another method.
"""

from alone import *
from etcdrig import SIDE, SIDE2, etcdctl, launch

PROXY, LAST, LAST_SIDE = BASE + 2, BASE + 10, BASE + 11


def check(rig):
    rig.store()
    rig.put("/registry/pods/a/p", pod("p"))
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    rig.cache(FULL2, "--etcd-listen", f"127.0.0.1:{SIDE2}")
    servers = "".join(f" server c{it} 127.0.0.1:{it}\n" for it in [SIDE, SIDE2][: 1 if os.environ.get("CONTROL") else 2])
    (rig.dir / "haproxy.cfg").write_text(
        "global\n nbthread 1\n maxconn 100\ndefaults\n mode tcp\n timeout connect 1s\n timeout client 1h\n timeout server 1h\n"
        f"listen caches\n bind 127.0.0.1:{PROXY}\n balance {os.environ.get('BALANCE', 'leastconn')}\n{servers}"
    )
    launch(rig, PROXY, os.environ.get("HAPROXY", "haproxy"), "-db", "-f", "haproxy.cfg")
    rig.stores = [PROXY]
    for start in range(1, 5):
        last = rig.cache(LAST, "--etcd-listen", f"127.0.0.1:{LAST_SIDE}", *["--edge"] * bool(os.environ.get("EDGE")))
        puts = [etcdctl(LAST_SIDE, "--command-timeout=15s", "put", f"/w/{nth}", "v") for nth in range(3)]
        failed = [it.stderr.splitlines()[-1] for it in puts if it.returncode]
        ready, listed = get(LAST, "/readyz")[0], get(LAST, "/api/v1/pods")[0]
        print(f"start {start}: {len(failed)} of 3 puts failed; /readyz {ready}, list {listed}", flush=True)
        if failed:
            return [f"{len(failed)} of 3 puts failed while all servers were healthy and /readyz gave {ready}: {failed[0]}"]
        rig.kill(last)
    return []


main(check)
