"""Right: "a cache without --tenant refuses a prefix that this release has declared as a tenant" (CHANGELOG.md).

/blue/ is declared as a tenant, and then one of these happens. A cache of /blue/ without --tenant must still be refused, or a client of the
first tenant resumes there. With CONTROL=1 this release declares the tenant, and nothing happens.

  upgraded   0.7.0 declared it. This release then applies a new file with --prefix /blue/ --tenant /blue/
  old_apply  0.7.0 applies a new file
  repaired   The record is damaged, and is replaced by the command that the cache's refusal names
  deleted    The record is deleted while no cache runs, and is replaced by the command that `collections show` names
  taken      The first tenant has moved away from /registry/, and blue then moves there. A cache that was left at /registry/ wakes up
"""

import os
import subprocess
import sys

from alone import TIDEMARK
from etcdrig import FULL, FULL2, STORE, Kv, main, need, pod, until, url
from plain_settings import CONTROL, listed, resumed

BLUE = ["--prefix", "/blue/", "--tenant", "/blue/"]
KIND = '[[collection]]\ngroup = "example.com"\nversion = "v1"\nkind = "Task"\nplural = "tasks"\n'
CASE = "control" if CONTROL else (sys.argv[1:] or ["upgraded"])[0]


def check(rig):
    def collections(*words, is_old=False):
        program = os.environ["RELEASED_0_7"] if is_old else TIDEMARK
        done = subprocess.run([program, "collections", *words, "--endpoints", url(STORE)], cwd=rig.dir, capture_output=True, text=True)
        print(f"  {' '.join(words)}: {(done.stdout + done.stderr).strip()}")

    rig.store()
    put = lambda prefix, name: Kv(STORE).put(f"{prefix}pods/ns/{name}", pod(name))
    first, blue = "/registry/", "/blue/"
    put(first, "first"), put(blue, "blue")
    (rig.dir / "kinds.toml").write_text(KIND)
    collections("apply", *BLUE, is_old=CASE == "upgraded")
    if CASE in ("upgraded", "old_apply"):
        collections("apply", "kinds.toml", *BLUE, is_old=CASE == "old_apply")
    if CASE in ("repaired", "deleted"):
        key = "/blue/tidemark%collections"
        need(Kv(STORE).put(key, "{") if CASE == "repaired" else Kv(STORE).call("KV/DeleteRange", f1=key), "the record is intact")
        collections("show", "--prefix", blue)
        collections("apply", "--prefix", blue, "kinds.toml")
    if CASE == "taken":
        put("/moved/", "first")
        collections("move", "--from", first, "--to", "/moved/")
        Kv(STORE).call("KV/DeleteRange", f1="/registry/pods/ns/first"), put(first, "blue")
        collections("move", "--from", blue, "--to", first)
        first, blue = "/moved/", first
    rig.cache(FULL, "--prefix", first)
    rig.spawn(FULL2, "cache", "--upstream", url(STORE), "--prefix", blue)
    if not until(lambda: listed(FULL2), 10):
        return []
    need(held := listed(FULL), "no list")
    put(first, "second"), put(blue, "navy")
    names, right = resumed(FULL2, held), listed(FULL)[0]
    return [f"[{CASE}] with no error, the first tenant's client holds {names}, and it has {right}"] * (names not in (None, right))


main(check)
