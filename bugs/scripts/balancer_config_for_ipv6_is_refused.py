"""Right: HAProxy takes what `tidemark balancer config` prints for a cache with an IPv6 address. CONTROL=1 names one with IPv4."""

import subprocess
from pathlib import Path

from alone import BASE, FULL, main
from plain_use import CONTROL


def check(rig):
    flags = ["--listen", f"127.0.0.1:{BASE}", "--caches", f"{'127.0.0.1' if CONTROL else '[::1]'}:{FULL}"]
    (rig.dir / "haproxy.cfg").write_text(rig.run("balancer", "config", *flags, "--lua", Path("deploy/haproxy.lua").resolve()))
    done = subprocess.run(["haproxy", "-c", "-f", "haproxy.cfg"], cwd=rig.dir, capture_output=True, text=True, timeout=60)
    return [line for line in done.stderr.splitlines() if "ALERT" in line][:1] or ["it is refused"] if done.returncode else []


main(check)
