"""Right: if `tidemark member replace` exits with 0, the old member is gone and the new one is listed.

After an overrule one lost member is removed, and the other replaced. Nobody reads that command's output, as after `| head -0` or a
reader that has failed. CONTROL=1 reads it.
"""

import os
import subprocess

from alone import BASE, TIDEMARK, main, need, until, url
from operator_rig import CONTROL, Members, tool


def check(rig):
    members = Members(rig)
    a, b, c = members.ports
    members.start(a, b, c)
    members.ready()
    members.kill(b, c)
    at_a = ["--endpoints", url(a)]
    need(until(lambda: tool(rig, "overrule", "--accept-data-loss", *at_a)[0] == 0, 20, 1), "no overrule")
    need(tool(rig, "member", "remove", f"s{b}", *at_a)[0] == 0, "the removal failed")
    reader, writer = os.pipe()
    if not CONTROL:
        os.close(reader)
    argv = [TIDEMARK, "member", "replace", f"s{c}", "new", url(BASE + 3), *at_a]
    code = subprocess.run(argv, stdout=writer, timeout=60, check=False).returncode
    listed = tool(rig, "member", "list", *at_a)[1]
    need(url(a) in listed, "no list of members")
    if code == 0 and (url(c) in listed or url(BASE + 3) not in listed):
        return ["`member replace` exited with 0, and the old member is still listed"]
    return []


main(check)
