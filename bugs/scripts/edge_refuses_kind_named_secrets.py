"""An edge serves one owner's objects of any declared kind by itself.

The kind is `secrets` of another group, which lies outside /registry/secrets/. CONTROL=1: it is called `tokens`.
"""

from alone import *

PLURAL = "tokens" if os.environ.get("CONTROL") == "1" else "secrets"


def check(rig):
    (rig.dir / "kinds.toml").write_text(
        f'[[collection]]\ngroup = "example.com"\nversion = "v1"\nkind = "Thing"\nplural = "{PLURAL}"\nowner = "spec.host"\n'
    )
    rig.store()
    rig.put(f"/registry/example.com/{PLURAL}/a/one", '{"spec":{"host":"n1"}}')
    rig.cache(FULL, "--collections", "kinds.toml")
    rig.cache(EDGE, "--collections", "kinds.toml", "--edge")
    full, edge = (get(port, f"/apis/example.com/v1/{PLURAL}?fieldSelector=spec.host=n1")[0] for port in (FULL, EDGE))
    need(full == 200, f"the full cache gave {full}")
    return [] if edge == 200 else [f"a list of one small object is a {edge} at the edge"]


main(check)
