"""Right: "`--min-request-timeout` ends [a watch] that has no `timeoutSeconds`" (docs/kubernetes.md), so that a revoked right ends too.

That flag is 8 s here, so kube-apiserver ends such a watch within 16 s. It also has `--goaway-chance`, as servers behind a balancer often do.
A user watches secrets at a cache and at kube-apiserver, and loses the right. A secret that is created 35 s later must reach neither watch.
Nothing fails. A real timeout lasts 30 to 60 min, in which the cache's health checks alone are thousands of requests. Here writes of a service
stand in for that time, since the cache reads each with one request. CONTROL=1 leaves `--goaway-chance` out.
"""

import contextlib
import itertools
import os
import time

from rig import API, BROKEN, CACHE, DEFAULT, ask, main, need, send, until

SECRETS, SERVICES = f"{DEFAULT}/secrets", f"{DEFAULT}/services"


def is_sent(watch, name):
    with contextlib.suppress(*BROKEN):
        return name in watch.readline()
    return False


def check(rig):
    rig.start("--min-request-timeout=8", f"--goaway-chance={0 if os.environ.get('CONTROL') == '1' else 0.02}")
    rig.issue("tenant", "/CN=tenant")
    binding = rig.bind("tenant")
    rig.write(SERVICES, {"metadata": {"name": "busy"}, "spec": {"clusterIP": "None"}})
    for path in (SECRETS, SERVICES):
        need(until(lambda: "Tidemark-Revision" in rig.call(CACHE, path, user="tenant").headers, 30), f"{path} does not come from memory")
    at_cache, at_api = (send(rig.connect(port, "tenant"), f"{SECRETS}?watch=1") for port in (CACHE, API))
    rig.write(SECRETS, {"metadata": {"name": "made-before"}})
    need("Tidemark-Revision" in at_cache.headers, "the watch does not come from memory")
    need(is_sent(at_cache, b"made-before") and is_sent(at_api, b"made-before"), "a watch does not work")
    rig.write(binding, {}, "DELETE")
    writer, end = rig.connect(API), time.monotonic() + 35
    for number in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count()):
        ask(writer, f"{SERVICES}/busy", "PATCH", {"metadata": {"labels": {"n": str(number)}}})
        time.sleep(0.01)
    need(rig.call(API, SECRETS, user="tenant").status == 403, "the user still has the right")
    rig.write(SECRETS, {"metadata": {"name": "made-later"}})
    need(not is_sent(at_api, b"made-later"), "kube-apiserver's own watch goes on too")
    return ["the user was sent a secret that was made 35 s after the right was revoked"] * is_sent(at_cache, b"made-later")


main(check)
