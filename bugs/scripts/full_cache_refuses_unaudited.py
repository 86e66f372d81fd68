"""Right: the audit log has an event "for each request that the cache itself answers or refuses" (docs/clients.md).

A cache may open 512 files. A reader opens connections until it is over its share, so a list gets 429. Another list has 101
headers and gets 431. Each must have an event. With CONTROL=1 it has few connections and headers.
"""

import http.client
import resource

from alone import FULL, main, need, until
from callers import CONTROL, Callers


def check(rig):
    callers = Callers(rig, "--reader", "dashboard")
    callers.store()
    resource.setrlimit(resource.RLIMIT_NOFILE, (512, 512))
    callers.cache(FULL, "--audit-log-path", "audit.json")
    headers = {f"X_{number}": "1" for number in range(1 if CONTROL else 101)}
    statuses = {"/api/v1/nodes": callers.call("dashboard", "GET", "/api/v1/nodes", **headers)[0]}
    tls = callers.tls("dashboard")
    held = [http.client.HTTPSConnection("127.0.0.1", FULL, timeout=30, context=tls) for _ in range(1 if CONTROL else 200)]
    for number, conn in enumerate(held):
        conn.request("GET", path := f"/api/v1/namespaces/n{number}/pods")
        (answer := conn.getresponse()).read()
        if answer.status != 200:
            break
    statuses[path] = answer.status
    need(list(statuses.values()) == ([200, 200] if CONTROL else [431, 429]), f"the answers are {statuses}")
    logged = (rig.dir / "audit.json").read_text
    until(lambda: all(path in logged() for path in statuses), 3)
    need("/n0/" in logged(), "nothing is logged")
    return [f"the {status} for {path} has no audit event" for path, status in statuses.items() if path not in logged()]


main(check)
