"""Right: "A running kube-apiserver must accept --proxy-client-cert ... Otherwise the proxy's requests get 429" (kubernetes.md, Rights).

kube-apiserver runs, is ready, accepts the certificate, and answers the front proxy's callers at once. So the cache must serve them too.
webhook: kube-apiserver has Node,RBAC,Webhook, and the webhook begins to fail after 3 s. RBAC allows the caller, so it never needs the webhook.
priority: ordinary users' slow uploads fill the priority level global-default. The caller is in system:masters, which is exempt.
CONTROL=1 leaves the webhook up, and the level free.
"""

from collections import Counter

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
MAPS = f"{DEFAULT}/configmaps"
NAMED = [("X-Remote-User", "ann"), ("X-Remote-Group", "system:masters")]


def judge(rig, fault):
    read = lambda port: rig.call(port, MAPS, user="proxy", headers=NAMED)
    need(until(lambda: read(CACHE).headers["Tidemark-Revision"], 20), "the cache does not believe the proxy at first")
    if not CONTROL:
        fault()
    seen, direct, others, last, end = Counter(), Counter(), Counter(), b"", time.monotonic() + 25
    while time.monotonic() < end:
        direct[read(API).status] += 1
        others[rig.call(CACHE, MAPS).status, rig.call(CACHE, "/readyz").status] += 1
        answer = read(CACHE)
        seen[answer.status] += 1
        last = last if answer.status == 200 else answer.body
        time.sleep(1)
    print(f"  proxy at the cache {dict(seen)}, at kube-apiserver {dict(direct)}; (admin's list, /readyz) at the cache {dict(others)}")
    began = time.monotonic()
    check = ask(rig.connect(API, "proxy", 5), "/tidemark/front-proxy-check", headers=[("X-Remote-User", "tidemark:front-proxy-check")])
    print(f"  the cache's check would get {check.status} after {time.monotonic() - began:.1f} s")
    need(set(direct) == {200}, "kube-apiserver itself failed the proxy")
    return [f"kube-apiserver serves the proxy, and the cache gave {dict(seen)}: {last[:200]!r}"] * (set(seen) != {200})


def webhook(rig):
    failing = threading.Event()

    def review(method, path, body):
        time.sleep(3 * failing.is_set())
        return (503, b"{}") if failing.is_set() else (200, json.dumps({**json.loads(body), "status": {"allowed": False}}).encode())

    rig.mock(review)
    rig.kubeconfig(MOCK).rename(rig.dir / "webhook.conf")
    argv = [*rig.api_argv(API), "--authorization-webhook-config-file", "webhook.conf", "--authorization-webhook-version", "v1"]
    argv += ["--authorization-webhook-cache-unauthorized-ttl", "5s"]  # The default of 30 s only takes longer.
    argv[argv.index("Node,RBAC")] = "Node,RBAC,Webhook"
    rig.start_etcd()
    rig.wait_ready("kube-apiserver", rig.spawn("kube-apiserver", *argv), lambda: rig.call(API, "/readyz"))
    rig.grant_cache_rights()
    rig.start_cache()

    def stop():
        failing.set()

    return judge(rig, stop)


def priority(rig):
    rig.start("--max-requests-inflight", "40", "--max-mutating-requests-inflight", "20")
    rig.issue("bob", "/CN=bob")
    rig.bind("bob")
    uploads = []

    def fill():
        for n in range(350):
            time.sleep(0.1 * (n > 70))
            uploads.append(conn := rig.connect(API, "bob"))
            conn.putrequest("POST", MAPS)
            conn.putheader("Content-Type", "application/json")
            conn.putheader("Content-Length", "1000")
            conn.endheaders(b"{")

    return judge(rig, threading.Thread(target=fill, daemon=True).start)


main(webhook, priority)
