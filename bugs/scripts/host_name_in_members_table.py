"""Right: a member that is named after its host, as `node1.example.com = "URL"` in [store.members], starts, or the error says to quote the name.

The fault: the name is mangled into `node1=example=com=URL`, and the error blames the URL. CONTROL=1: the name is in quotes.
"""

import os

from alone import STORE, get, main, until, url


def check(rig):
    key = '"node1.example.com"' if os.environ.get("CONTROL") == "1" else "node1.example.com"
    (rig.dir / "settings.toml").write_text(
        f'[store]\nname = "node1.example.com"\ndata-dir = "d"\n\n[store.members]\n{key} = "{url(STORE)}"\n'
    )
    store = rig.spawn(STORE, "store", "--config", "settings.toml")
    rig.founder.order(store, "found")
    until(lambda: store.poll() is not None or get(STORE, "/readyz", 2)[0] == 200, 20)
    said = (rig.dir / f"{STORE}.log").read_text()
    return [] if get(STORE, "/readyz", 2)[0] == 200 or "quot" in said else [f"it does not start, and says: {said.splitlines()[0][:200]}"]


main(check)
