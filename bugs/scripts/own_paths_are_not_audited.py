"""With --audit-log-path, every request that the cache answers or refuses itself is in the audit log, or is counted as lost.

Cases:
  own-paths  /metrics and /tidemark/status, answered and refused. CONTROL=1 asks for /api/v1/pods.
  torn-line  the file cannot grow for a while (RLIMIT_FSIZE, as on a full disk), and then can again. CONTROL=1 sets no limit.
"""

import json, os, resource, signal, time
from rig import API, CACHE, Rig, main, need

CONTROL = os.environ.get("CONTROL") == "1"


def start(rig: Rig):
    rig.cache_flags = ("--audit-log-path", "audit.log")
    rig.start_etcd()
    rig.start_api()
    rig.grant_cache_rights()
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    cache = rig.spawn("cache", *rig.cache_argv(rig.kubeconfig(API, "tidemark")), restore_signals=False)
    rig.wait_ready("cache", cache, lambda: rig.call(CACHE, "/readyz"))
    rig.settle("/api/v1/pods")
    return cache


def logged(rig: Rig) -> set[str]:
    time.sleep(0.3)
    found = set()
    for line in (rig.dir / "audit.log").read_text().splitlines():
        try:
            found.add(json.loads(line)["auditID"])
        except ValueError:
            pass
    return found


def lost(rig: Rig) -> int:
    lines = rig.call(CACHE, "/metrics").body.decode().splitlines()
    return sum(int(line.split()[-1]) for line in lines if line.startswith("tidemark_gateway_audit_events_lost"))


def own_paths(rig: Rig) -> list[str]:
    rig.certificate("stranger", "/CN=stranger", None)
    start(rig)
    asked = [(path, user) for path in (["/api/v1/pods"] if CONTROL else ["/metrics", "/tidemark/status"]) for user in ("admin", "stranger")]
    statuses = {f"{user}{path}": rig.call(CACHE, path, user=user, headers=[("Audit-Id", f"{user}{path}")]).status for path, user in asked}
    missing = {name: status for name, status in statuses.items() if name not in logged(rig)}
    return [f"not audited, with {lost(rig)} counted as lost: {missing}"] if len(missing) > lost(rig) else []


def torn_line(rig: Rig) -> list[str]:
    cache, names = start(rig), ["full-1", "full-2", "room-1", "room-2"]
    logged(rig)
    for name in names:
        limit = (
            resource.RLIM_INFINITY
            if CONTROL or "room" in name
            else (rig.dir / "audit.log").stat().st_size + (100 if name == "full-1" else 0)
        )
        resource.prlimit(cache.pid, resource.RLIMIT_FSIZE, (limit, resource.RLIM_INFINITY))
        need(rig.call(CACHE, "/api/v1/pods", headers=[("Audit-Id", name)]).status == 200, "a list failed")
        found = logged(rig)
    missing = [name for name in names if name not in found]
    return [f"no line of JSON holds {missing}, and {lost(rig)} are counted as lost"] if len(missing) > lost(rig) else []


main(own_paths, torn_line)
