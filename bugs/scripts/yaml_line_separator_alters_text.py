"""Right: the YAML that kubectl prints for a config map, sent as application/yaml, stores the same text (as kube-apiserver does), or is refused.

Go's YAML takes U+2028, U+2029 and U+0085 for line breaks, and so indents what follows. CONTROL=1 has an ordinary line break.
"""

import http.client

from alone import FULL, main, need
from plain_use import CONTROL, kubectl, must

MAPS = "/api/v1/namespaces/default/configmaps"
TEXT = "one\ntwo\nthree\n" if CONTROL else "one\u2028two\nthree\n"


def check(rig):
    rig.store()
    rig.cache(FULL)
    (rig.dir / "f").write_text(TEXT, encoding="utf-8")
    yaml = kubectl(rig, "create", "configmap", "u", "--from-file", "f", "--dry-run=client", "-o", "yaml").stdout
    need("three" in yaml, "kubectl printed no YAML")
    conn = http.client.HTTPConnection("127.0.0.1", FULL, timeout=30)
    conn.request("POST", MAPS, yaml.encode(), {"Content-Type": "application/yaml"})
    if conn.getresponse().status == 400:
        return []
    stored = must("GET", MAPS + "/u")["data"]["f"]
    return [] if stored == TEXT else [f"{TEXT!a} is stored as {stored!a}"]


main(check)
