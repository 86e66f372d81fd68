"""No caller can use up a server. Default settings, with TLS.

Node n1 opens about 10,000 watches at an edge, which is a fifth of what a certificate may have. Each is for one
service, most with a name of 60,000 letters. Any of them may be refused. Node n2 must still get the list of its own pods.
CONTROL=1 uses names of 60 letters.
"""

import ssl

from bulk import *

LETTERS = 60 if os.environ.get("CONTROL") else 60_000


def check(rig):
    rig.run("certs", "--dir", "pki", "--store", "store-1=127.0.0.1", "--cache", "edge=127.0.0.1", "--admin", "admin", "--node", "n1,n2")
    flags = lambda name: ("--ca", "pki/ca.crt", "--cert", f"pki/{name}.crt", "--key", f"pki/{name}.key")

    def tls(name):
        context = ssl.create_default_context(cafile=rig.dir / "pki/ca.crt")
        context.load_cert_chain(rig.dir / f"pki/{name}.crt", rig.dir / f"pki/{name}.key")
        return context

    store = rig.store(*flags("store-1"))
    rig.run("put", "--endpoints", f"https://127.0.0.1:{STORE}", *flags("admin"), "/registry/pods/default/p", stdin=pod("p", "n2"))
    edge = rig.spawn(EDGE, "cache", "--edge", "--upstream", f"https://127.0.0.1:{STORE}", *flags("edge"))
    rig.ready(EDGE)
    watches = []
    # When long names are no longer taken, shorter ones fill what is left.
    for letters in LETTERS, LETTERS // 20, 60, 60:
        client, most = h2lite.Client(EDGE, tls("node-n1")), len(watches) + (9000 if letters == LETTERS else 1000)
        while len(watches) < most and not client.goaways:
            names = [f"{len(watches) + i:05}".ljust(letters, "a") for i in range(25)]
            watches += [client.open(f"/api/v1/watch/namespaces/default/services/{name}") for name in names]
            if not until(lambda: all(it.answered or it.ending for it in watches[-25:]), 2, 0.002):
                break
    codes = []
    for _ in range(2):
        other = http.client.HTTPSConnection("127.0.0.1", EDGE, context=tls("node-n2"), timeout=20)
        other.request("GET", "/api/v1/pods?fieldSelector=spec.nodeName=n2")
        answer = other.getresponse()
        codes.append((answer.status, json.loads(answer.read()).get("message", "")[:50]))
    print(
        f"{sum(not it.ending for it in watches)} watches are open; the edge has {resident_mib(edge)} MiB, and the member {resident_mib(store)}; n2's lists: {codes}"
    )
    return ["one node's watches made the edge refuse another node's list"] if any(code != 200 for code, _ in codes) else []


main(check)
