"""The audit log is rotated "as by kube-apiserver" (docs/clients.md), whose new file has the mode and the owner of the old one.

The operator has made both logs 0640 with group 4, for a collector that is not root. CONTROL=1 gives the cache a limit that it does not reach.
"""

from rig import *


def check(rig):
    (rig.dir / "policy").write_text('{"apiVersion": "audit.k8s.io/v1", "kind": "Policy", "rules": [{"level": "Metadata"}]}')
    logs = {API: rig.dir / "of-api.audit", CACHE: rig.dir / "of-cache.audit"}
    for log in logs.values():
        log.touch()
        log.chmod(0o640)
        os.chown(log, 0, 4)
    rig.cache_flags = ("--audit-log-path", logs[CACHE], "--audit-log-maxsize", "100" if os.environ.get("CONTROL") == "1" else "1")
    rig.start("--audit-policy-file=policy", f"--audit-log-path={logs[API]}", "--audit-log-maxsize=1")
    rig.settle(f"{DEFAULT}/configmaps")
    for port in logs:
        conn = rig.connect(port)
        for _ in range(300):
            ask(conn, f"{DEFAULT}/configmaps?labelSelector=" + ",".join(["a" * 60] * 100))
    time.sleep(1)
    need(list(rig.dir.glob("of-api-*")), "kube-apiserver has not rotated")
    api, cache = (f"{it.stat().st_mode & 0o777:o} with group {it.stat().st_gid}" for it in logs.values())
    need(api == "640 with group 4", f"kube-apiserver's log is {api}")
    return [f"after a rotation the cache's log is {cache}, and kube-apiserver's {api}"] * (api != cache)


main(check)
