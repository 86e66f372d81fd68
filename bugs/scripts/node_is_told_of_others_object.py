"""Right: no error text tells a node anything of an object that another node owns.

Node n1 watches its pods with its own certificate, on a full cache and on an edge. The key of its pod is overwritten with a pod of n2 that has another
name. n1 may be told that its key cannot be served, but not what the other pod is called. CONTROL=1 writes n2's pod under the key's own name.
The store refuses such a value, so it is written under 0.5.0 ($RELEASED), before the upgrade.
"""

import ssl

from alone import *
from damage import old_history

CONTROL = os.environ.get("CONTROL") == "1"


def check(rig):
    rig.run("certs", "--dir", "pki", "--store", "store=127.0.0.1", "--cache", "cache=127.0.0.1", "--admin", "admin", "--node", "n1")
    tls = lambda who: ["--ca", "pki/ca.crt", "--cert", f"pki/{who}.crt", "--key", f"pki/{who}.key"]
    store = f"https://127.0.0.1:{STORE}"
    put = lambda value: int(
        rig.run("put", "--endpoints", store, *tls("admin"), "/registry/pods/default/mine", stdin=json.dumps(value)).split()[-1]
    )
    with old_history(rig, *tls("store")):
        revision = put({"metadata": {"name": "mine"}, "spec": {"nodeName": "n1"}})
        put({"metadata": {"name": "mine" if CONTROL else "payroll-db-0"}, "spec": {"nodeName": "n2"}})
    for port, flags in ((FULL, []), (EDGE, ["--edge"])):
        rig.spawn(port, "cache", "--upstream", store, *tls("cache"), *flags), rig.ready(port)
    context = ssl.create_default_context(cafile=rig.dir / "pki/ca.crt")
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    context.load_cert_chain(rig.dir / "pki/node-n1.crt", rig.dir / "pki/node-n1.key")
    watches = {}
    for name, port in (("full cache", FULL), ("edge", EDGE)):
        conn = http.client.HTTPSConnection("127.0.0.1", port, timeout=20, context=context)
        conn.request("GET", f"/api/v1/pods?watch=1&timeoutSeconds=5&fieldSelector=spec.nodeName%3Dn1&resourceVersion={revision}")
        watches[name] = conn.getresponse()
        need(watches[name].status == 200, "the watch was refused")
    faults = []
    for name, answer in watches.items():
        text = answer.read().decode()
        print(f"  {name}: {text.strip()}")
        need(text, "the watch said nothing")
        if "payroll-db-0" in text:
            faults.append(f"the {name} tells n1 the name of n2's pod")
    return faults


main(check)
