"""Right: a set-up that 0.7.0 serves is served after the upgrade, or the refusal names a command that mends it.

With 0.7.0, the clients of a prefix move to /green/, and the operator deletes the retired prefix. Its cache is then upgraded.
  tenant  They were those of --tenant /blue/, and the cache keeps that flag
  first   They were the first tenant's, and a forgotten writer later puts one pod under /registry/
With CONTROL=1 the retired prefix is kept.
"""

import os
import subprocess
import sys

from alone import TIDEMARK
from etcdrig import FULL, STORE, Kv, get, launch, main, need, pod, until, url
from plain_settings import CONTROL

OLD, IS_TENANT = os.environ["RELEASED_0_7"], sys.argv[1:] != ["first"]
FROM = "/blue/" if IS_TENANT else "/registry/"


def check(rig):
    def run(*words, program=OLD):
        done = subprocess.run([program, *words, "--endpoints", url(STORE)], capture_output=True, text=True)
        print(f"  {' '.join(words)}: {(done.stdout + done.stderr).strip()[:250]}")
        return done.returncode == 0

    def listed(program, prefix):
        cache = launch(
            rig, FULL, program, "cache", "--upstream", url(STORE), "--listen", f"127.0.0.1:{FULL}", "--prefix", prefix, "--tenant", FROM
        )
        until(lambda: get(FULL, "/readyz", 1)[0] == 200, 8)
        answer = get(FULL, "/tenants/blue" * (IS_TENANT and program != OLD) + "/api/v1/pods")
        rig.kill(cache)
        return answer

    rig.store()
    put = lambda prefix: Kv(STORE).put(f"{prefix}pods/ns/a", pod("a"))
    put(FROM), put("/green/")
    need(run("collections", "apply", "--prefix", FROM, "--tenant", FROM), "no apply")
    need(run("collections", "apply", "--prefix", "/green/", "--tenant", "/green/"), "no apply")
    need(run("collections", "move", "--from", FROM, "--to", "/green/"), "no move")
    need(CONTROL or run("delete", "--prefix", FROM) or run("delete", "--prefix", FROM, "--force"), "no delete")
    IS_TENANT or put(FROM)
    need(listed(OLD, "/green/")[0] == 200, "0.7.0 refuses too")
    status, body = listed(TIDEMARK, "/green/")
    if status == 200:
        return []
    print(f"  {status} {body}")
    run("collections", "move", "--from", FROM, "--to", "/green/", program=TIDEMARK)
    return ["the upgraded cache refuses, also after the command that it names"] * (listed(TIDEMARK, "/green/")[0] != 200)


main(check)
