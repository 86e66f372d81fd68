"""Right: step 4 of docs/kubernetes.md keeps the nodes served that stay on kube-apiserver, or refuses and moves nobody.

kube-apiserver runs with --anonymous-auth=false, behind an HAProxy with TCP checks. 20 nodes each read once after the step.
CONTROL=1 leaves anonymous requests on.
"""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
BALANCER = BASE + 6


def is_served(rig, node):
    conn = http.client.HTTPSConnection("127.0.0.1", BALANCER, context=rig.tls(), timeout=5, source_address=(f"127.1.0.{node}", 0))
    return ask(conn, f"{DEFAULT}/pods").status == 200, conn


def check(rig):
    rig.start(*[] if CONTROL else ["--anonymous-auth=false"])
    listen, file, head = f"127.0.0.1:{BALANCER}", rig.dir / "haproxy.cfg", "global\n    nbthread 2\n"
    timeouts = "    timeout connect 2s\n    timeout client 1h\n    timeout server 1h\n"
    file.write_text(f"{head}listen api\n    mode tcp\n{timeouts}    bind {listen}\n    server one 127.0.0.1:{API} check\n")
    master = rig.spawn("haproxy", "haproxy", "-W", "-db", "-n", "1000", "-f", file, "-S", rig.dir / "master.sock")
    try:
        need(until(lambda: is_served(rig, 1)[0], 20), "the old balancer does not serve")
        before = [is_served(rig, node) for node in range(1, 21)]
        need(all(ok for ok, _ in before), "some nodes were never served")
        flags = ["--caches", f"127.0.0.1:{CACHE}", "--apiservers", f"127.0.0.1:{API}", "--percent", 10]
        new = rig.run(TIDEMARK, "balancer", "config", "--listen", listen, *flags, "--lua", Path("deploy/haproxy.lua").resolve())
        file.write_text(head + new.decode())
        done = rig.attempt(TIDEMARK, "balancer", "reload", "--listen", listen, "--master-socket", "master.sock")
        time.sleep(8)
        cut = sum(ask(conn, f"{DEFAULT}/pods").status != 200 and not is_served(rig, node)[0] for node, (_, conn) in enumerate(before, 1))
        said = done.stdout.decode().splitlines()[-1:]
        return [f"{cut} of 20 nodes reach no server, and `balancer reload` exited with {done.returncode}: {said}"] * (cut > 0)
    finally:
        master.terminate()
        master.wait()


main(check)
