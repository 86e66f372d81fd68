"""While an admission webhook hangs, reads that kube-apiserver answers at once are answered through the cache too.

The webhook matches every resource and has failurePolicy Ignore. A caller with a certificate sends X-Request-Id, as Envoy
and ingress-nginx add it. Its WebSocket watch of events must open, and its passed-on get must not wait. CONTROL=1 sends no such header.
"""

import base64

from rig import *

EXTRA = [] if os.environ.get("CONTROL") == "1" else [("X-Request-Id", "1")]
UPGRADE = [
    ("Connection", "Upgrade"),
    ("Upgrade", "websocket"),
    ("Origin", "https://127.0.0.1"),
    ("Sec-WebSocket-Version", "13"),
    ("Sec-WebSocket-Key", "dGhlIHNhbXBsZSBub25jZQ=="),
]


def timed(rig, port, path, headers):
    began, conn = time.monotonic(), rig.connect(port, timeout=25)
    try:
        answer = send(conn, path, headers=headers)
        status, body = answer.status, answer.read() if answer.status >= 400 else b""
    except BROKEN as error:
        status, body = 0, repr(error).encode()
    conn.close()
    return status, round(time.monotonic() - began, 1), body[:260]


def check(rig):
    rig.start()
    rig.mock(lambda *_: (time.sleep(12), (500, b"{}"))[1])
    watch = f"{DEFAULT}/events?watch=1"
    need(timed(rig, CACHE, watch, UPGRADE + EXTRA)[0] == 101, "no WebSocket opens at first")
    rig.write(
        "/apis/admissionregistration.k8s.io/v1/validatingwebhookconfigurations",
        {
            "metadata": {"name": "policy"},
            "webhooks": [
                {
                    "name": "policy.shop.example",
                    "sideEffects": "None",
                    "admissionReviewVersions": ["v1"],
                    "failurePolicy": "Ignore",
                    "timeoutSeconds": 3,
                    "rules": [{"apiGroups": ["*"], "apiVersions": ["*"], "resources": ["*"], "operations": ["CREATE"]}],
                    "clientConfig": {
                        "url": f"https://127.0.0.1:{MOCK}/",
                        "caBundle": base64.b64encode((rig.dir / "ca.crt").read_bytes()).decode(),
                    },
                }
            ],
        },
    )
    time.sleep(2)
    need(timed(rig, API, watch, UPGRADE + EXTRA)[0] == 101, "kube-apiserver opens no WebSocket")
    faults = []
    status, seconds, body = timed(rig, CACHE, watch, UPGRADE + EXTRA)
    if status != 101:
        faults.append(f"a WebSocket gets {status} after {seconds} s, and 101 at kube-apiserver: {body}")
    gets = [timed(rig, CACHE, "/version", EXTRA)[1] for _ in range(3)]
    if min(gets) > 1.5:
        faults.append(f"three gets of /version took {gets} s, and one at kube-apiserver {timed(rig, API, '/version', EXTRA)[1]} s")
    return faults


main(check)
