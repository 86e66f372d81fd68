"""Right: "Kubernetes' own keys and leader election are not affected" by an export's refusal of keys with a lease (docs/migration.md).

An Event is created through a cache's HTTP API, which gives it a lease. The store is then exported as the manual says. That must succeed.
CONTROL=1 creates a config map instead.
"""

import re
import subprocess

from etcdrig import ETCDS, FULL, STORE, TOOLS, etcdctl, healthy, main, need, spawn_etcd, url
from operator_rig import CONTROL, tool
from plain_settings import call

PORT = ETCDS[0]
EXPORT = ["export", "--endpoints", url(STORE), "--etcd-servers", url(PORT)]


def bumped_etcd(rig):
    """Steps 1 and 2 of the manual."""
    first = spawn_etcd(rig, PORT, [PORT])
    healthy(PORT)
    bump = re.search(r"--bump-revision (\d+)", tool(rig, *EXPORT)[1])[1]
    need(etcdctl(PORT, "snapshot", "save", rig.dir / "empty.db").returncode == 0, "no snapshot")
    rig.kill(first)
    (rig.dir / f"e{PORT}").rename(rig.dir / "unused")
    flags = ["--data-dir", f"e{PORT}", "--name", f"e{PORT}", "--initial-cluster", f"e{PORT}={url(PORT + 3)}"]
    flags += ["--initial-advertise-peer-urls", url(PORT + 3), "--mark-compacted", "--bump-revision", bump]
    subprocess.run([TOOLS / "bin/etcdutl", "snapshot", "restore", "empty.db", *flags], cwd=rig.dir, check=True, capture_output=True)
    spawn_etcd(rig, PORT, [PORT])
    healthy(PORT)


def check(rig):
    rig.store()
    rig.cache(FULL)
    plural, kind, more = (
        ("configmaps", "ConfigMap", {}) if CONTROL else ("events", "Event", {"involvedObject": {"kind": "Pod", "name": "p"}})
    )
    status, body = call(
        "POST", f"/api/v1/namespaces/default/{plural}", {"apiVersion": "v1", "kind": kind, "metadata": {"name": "e"}, **more}
    )
    need(status == 201, f"the create gave {status}: {body[:300]!r}")
    bumped_etcd(rig)
    code, said = tool(rig, *EXPORT)
    need(not code or "--no-locks-under" in said, f"the export failed for another reason: {said}")
    return [f"the export refused: {said.strip()[:120]}"] * bool(code)


main(check)
