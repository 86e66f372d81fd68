"""Right: a cache that has just started resumes a watch if the store has the events, whatever other clients asked for.

A cache and a cache behind it start. One client resumes on the second from a compacted revision, and rightly gets 410.
Another then resumes from two revisions back, which the store still has.
CONTROL=1 leaves the first client out.
"""

import json
import os

from etcdrig import FULL, FULL2, SIDE, STORE, Kv, etcdctl, get, main, need, pod, url


def resume(port, revision):
    status, body = get(port, f"/api/v1/pods?watch=true&timeoutSeconds=1&resourceVersion={revision}")
    need(status == 200, f"a watch got {status}")
    objects = [json.loads(line)["object"] for line in body.splitlines()]
    return [each.get("code") or each["metadata"]["name"] for each in objects]


def check(rig):
    rig.store()
    kv = Kv(STORE)
    revisions = [kv.put(f"/registry/pods/n/{name}", pod(name)) for name in "abcdefgh"]
    need(etcdctl(STORE, "compaction", revisions[3]).returncode == 0, "the compaction failed")
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    rig.spawn(FULL2, "cache", "--upstream", url(SIDE))
    rig.ready(FULL2)

    if not os.environ.get("CONTROL"):
        need(resume(FULL2, revisions[0] - 5) == [410], "a compacted revision was served")
    behind, direct = resume(FULL2, revisions[5]), resume(FULL, revisions[5])
    print(f"a resume from two revisions back: {behind} from the second cache, {direct} from the first")
    need(direct == ["g", "h"], "the first cache does not resume it either")
    return [] if behind == direct else [f"it got {behind} after another client's old resume"]


main(check)
