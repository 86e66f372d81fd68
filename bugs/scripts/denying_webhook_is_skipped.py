"""A user whom kube-apiserver's webhook denies must not read secrets at the cache.

hidden-flags: kube-apiserver 1.34 runs with Webhook,Node,RBAC and shows no /flagz, and the cache has --authorization-mode=Node,RBAC.
balancer: the cache has no such flag. Its balancer turns to a second kube-apiserver, which has the webhook, and leaves open connections alone.
CONTROL=1 leaves out the cache's flag, and closes the balancer's connections.
"""

from rig import *

CONTROL, BALANCER, SECRET = os.environ.get("CONTROL"), BASE + 6, f"{DEFAULT}/secrets/password"
WEBHOOK = ["--authorization-webhook-config-file", "webhook.conf", "--authorization-webhook-version", "v1"]
WEBHOOK += ["--authorization-webhook-cache-authorized-ttl", "0s", "--authorization-webhook-cache-unauthorized-ttl", "0s"]


def start_api(rig, port, has_webhook, *flags):
    argv = [*rig.api_argv(port), *flags, *WEBHOOK * has_webhook]
    argv[argv.index("Node,RBAC")] = "Webhook," * has_webhook + "Node,RBAC"
    rig.wait_ready(f"api-{port}", rig.spawn(f"api-{port}", *argv), lambda: rig.call(port, "/readyz"))


def prepare(rig, has_webhook, *flags):
    def review(method, path, body):
        denied = json.loads(body)["spec"].get("user") == "bob"
        return 200, json.dumps({**json.loads(body), "status": {"allowed": False, "denied": denied}}).encode()

    rig.mock(review)
    rig.kubeconfig(MOCK).rename(rig.dir / "webhook.conf")
    rig.issue("bob", "/CN=bob")
    rig.start_etcd()
    start_api(rig, API, has_webhook, *flags)
    rig.grant_cache_rights()
    rig.write(f"{DEFAULT}/secrets", {"metadata": {"name": "password"}, "stringData": {"p": "x"}})
    role = {"kind": "ClusterRole", "name": "cluster-admin"}
    rig.write(
        f"{RBAC}/namespaces/default/rolebindings",
        {"metadata": {"name": "bob"}, "roleRef": role, "subjects": [{"kind": "User", "name": "bob"}]},
    )


def judge(rig, port, seconds):
    need(rig.call(port, SECRET, user="bob").status == 403, "the webhook does not deny")
    rig.settle(f"{DEFAULT}/secrets")
    time.sleep(seconds)
    statuses = [rig.call(CACHE, SECRET, user="bob").status for _ in range(20)]
    return [f"kube-apiserver answers 403, and the cache gave the secret in {statuses.count(200)} of 20 reads"] * (200 in statuses)


def hidden_flags(rig):
    prepare(rig, True, "--feature-gates", "ComponentFlagz=false")
    rig.cache_flags = () if CONTROL else ("--authorization-mode", "Node,RBAC")
    try:
        rig.start_cache()
    except SetupFailed:
        need(b"authorization-mode" in (rig.dir / "cache.log").read_bytes(), "the cache did not start")
        return []
    return judge(rig, API, 2)


def balancer(rig):
    target, links, listener = [API], [], socket.create_server(("127.0.0.1", BALANCER))

    def close(*ends):
        for end in ends:
            try:
                end.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def pipe(source, sink):
        try:
            while data := source.recv(1 << 16):
                sink.sendall(data)
        except OSError:
            pass
        close(source, sink)

    def serve():
        try:
            while near := listener.accept()[0]:
                links.extend([near, far := socket.create_connection(("127.0.0.1", target[0]))])
                [threading.Thread(target=pipe, args=ends, daemon=True).start() for ends in ((near, far), (far, near))]
        except OSError:
            pass

    threading.Thread(target=serve, daemon=True).start()
    try:
        prepare(rig, False, "--feature-gates", "ComponentFlagz=true")
        start_api(rig, SPARE, True, "--feature-gates", "ComponentFlagz=true")
        rig.cache_flags = ("--apiservers", f"https://127.0.0.1:{BALANCER}")
        rig.start_cache()
        rig.settle(f"{DEFAULT}/secrets")
        target[0] = SPARE
        close(*links if CONTROL else ())
        return judge(rig, BALANCER, 25)
    finally:
        close(listener)
        listener.close()


main(hidden_flags, balancer)
