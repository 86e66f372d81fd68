"""Adding an authority refuses none of the clients of the one that every kube-apiserver still trusts.

This is the first step of Kubernetes' rotation of a cluster's authority: a new key of the same name goes into --client-ca-file,
one node at a time, and into the cache's --ca. Nothing is dropped. The old authority's clients must go on being served. Cases:
  balancer  the cache reaches both kube-apiservers through one address, and only the first has the new key yet
  restart   both are in --apiservers, and the one that has the new key is stopped, as for its restart
CONTROL=1: the new authority has another name.
"""

import itertools

from rig import *

API2, BALANCER = BASE + 10, BASE + 11


def balance():
    server = socket.create_server(("127.0.0.1", BALANCER))

    def pump(source, sink):
        try:
            while data := source.recv(1 << 16):
                sink.sendall(data)
        except OSError:
            pass
        sink.close()

    def accept():
        for port in itertools.cycle([API, API2]):
            near, _ = server.accept()
            try:
                far = socket.create_connection(("127.0.0.1", port))
            except OSError:
                near.close()
                continue
            for pair in ((near, far), (far, near)):
                threading.Thread(target=pump, args=pair, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()


def prepare(rig, *ports):
    name = "/CN=other" if os.environ.get("CONTROL") == "1" else "/CN=ca"
    rig.certificate("new-ca", name, None, "basicConstraints=critical,CA:TRUE", "keyUsage=keyCertSign")
    # The daily timer has run, but not since the new key was made.
    rig.issue_probe("ca")
    rig.issue("newcomer", "/O=system:masters/CN=newcomer", by="new-ca")
    rig.start_etcd()
    rig.start_api()
    second = rig.spawn("api2", *rig.api_argv(API2), "--client-ca-file", "ca.crt")
    rig.wait_ready("api2", second, lambda: rig.call(API2, "/readyz"))
    rig.grant_cache_rights()
    rig.cache_flags = ("--apiservers", ",".join(f"https://127.0.0.1:{port}" for port in ports))
    rig.start_cache()
    need(until(lambda: rig.call(CACHE, f"{DEFAULT}/configmaps").status == 200, 10), "the cache does not serve")
    rig.append("new-ca.crt", to="client-ca.crt")
    need(until(lambda: rig.call(API, DEFAULT, user="newcomer").status == 200, 30), "kube-apiserver did not take the new key")


def judge(rig):
    answers, unready, end = [], 0, time.monotonic() + 9
    while time.monotonic() < end:
        need(rig.call(API2, f"{DEFAULT}/configmaps").status == 200, "kube-apiserver refuses the client")
        answers.append(rig.call(CACHE, f"{DEFAULT}/configmaps"))
        unready += rig.call(CACHE, "/readyz").status != 200
        time.sleep(0.2)
    refused = [it for it in answers if it.status != 200]
    if len(refused) < 3:
        return []
    first = refused[0]
    return [f"{len(refused)} of {len(answers)} lists failed, and /readyz {unready} times: {first.status} {first.json()['message'][:90]}"]


def balancer(rig):
    balance()
    prepare(rig, BALANCER)
    time.sleep(3)
    return judge(rig)


def restart(rig):
    prepare(rig, API, API2)
    time.sleep(7)
    rig.kill(rig.api)
    return judge(rig)


main(restart, balancer)
