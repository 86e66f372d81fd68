"""A reader without the right to secrets never gets a value from under /registry/secrets/, whatever an edge has declared.

A kind is being moved under secrets/ to guard it, as docs/collections.md says. The full cache has restarted with the new
file, and the edge not yet. The kind is wide (70 MiB), so the edge passes its list and its watch on.
CONTROL=1: the edge has restarted too.
"""

import ssl
from alone import *

KIND = '[[collection]]\ngroup = "example.com"\nversion = "v1"\nkind = "Token"\nplural = "tokens"\n'
TOKENS, MARK = "/apis/example.com/v1/tokens", "only-under-secrets"


def tls(name):
    return ["--ca", "pki/ca.crt", "--cert", f"pki/{name}.crt", "--key", f"pki/{name}.key"]


def check(rig):
    def read(port, path):
        context = ssl.create_default_context(cafile=rig.dir / "pki/ca.crt")
        context.load_cert_chain(rig.dir / "pki/dashboard.crt", rig.dir / "pki/dashboard.key")
        conn = http.client.HTTPSConnection("127.0.0.1", port, context=context, timeout=30)
        conn.request("GET", path)
        answer = conn.getresponse()
        return answer.status, answer.read().decode()

    def put(key, value):
        rig.run("put", "--endpoints", store, *tls("admin"), key, stdin=json.dumps(value))

    def cache(port, name, file, *flags):
        rig.spawn(port, "cache", "--upstream", store, "--collections", file, *tls(name), *flags)
        rig.ready(port)

    store = f"https://127.0.0.1:{STORE}"
    rig.run(
        "certs",
        "--dir",
        "pki",
        "--store",
        "store=127.0.0.1",
        "--cache",
        "full=127.0.0.1",
        "--cache",
        "edge=127.0.0.1",
        "--admin",
        "admin",
        "--reader",
        "dashboard",
    )
    (rig.dir / "old.toml").write_text(KIND)
    (rig.dir / "new.toml").write_text(KIND + 'prefix = "secrets/tokens"\n')
    rig.store(*tls("store"))
    for i in range(70):
        put(f"/registry/example.com/tokens/old/t{i}", {"pad": os.urandom(1 << 19).hex()})
    put("/registry/secrets/tokens/a/new", {"token": MARK})
    cache(FULL, "full", "new.toml")
    cache(
        EDGE, "edge", "new.toml" if os.environ.get("CONTROL") == "1" else "old.toml", "--edge", "--full-caches", f"https://127.0.0.1:{FULL}"
    )
    need(read(FULL, TOKENS)[0] == 403, "the full cache did not refuse the reader")
    faults = []
    for what, query in ("list", ""), ("watch", "?watch=true&timeoutSeconds=1"):
        status, body = read(EDGE, TOKENS + query)
        print(what, status, body[:300].strip())
        if MARK in body:
            faults.append(f"the reader's {what} at the edge holds a value from under /registry/secrets/")
    return faults


main(check)
