"""One runaway writer does not shut the other writers out of the store.

One certificate keeps 20,000 puts of 5 KB in flight at three members. They share one core, so that the store is the limit and not the
flood. Another certificate renews 30 small objects ten times a second, which is a few percent of what the store commits. None of
those renewals may be refused or miss their deadline of 5 s. Their median must stay within 1 s, or twenty times what it was before, so
that a refusal does not merely become a long wait. A lease of 3 s that it keeps alive must not end.
The runaway's puts may be served, queued or refused.
CONTROL=1 starts no runaway.
"""

import os
import random
import time

from etcdrig import ETCD
from trial import BASE, CONTROL, Finding, Flood, flags, in_time, main, need, run, urls


def check(cluster, through_cache=False):
    def writer(user, **options):
        return Flood(cluster, user, role="writer", mode="put", urls=endpoints, **options)

    def etcdctl(*words):
        return [
            ETCD.with_name("etcdctl"),
            *flags(endpoints=endpoints, cacert=pki / "ca.crt", cert=pki / "honest.crt", key=pki / "honest.key"),
            *words,
        ]

    def renew(seconds):
        return writer("honest", clients=30, bytes=300, pause="100ms", seconds=seconds).finish(may_starve=True)

    cluster.build_flood()
    cluster.start(stores=3, keys="p256", cache_flags=(f"--etcd-listen=127.0.0.1:{BASE + 10}",))
    endpoints, pki = f"https://127.0.0.1:{BASE + 10}" if through_cache else urls(cluster.stores), cluster.dir / "pki"
    core = random.choice(sorted(os.sched_getaffinity(0)))
    for member in cluster.stores:
        run("taskset", "--all-tasks", "--pid", "--cpu-list", core, member.process.pid)
    before = renew(5)
    need(set(before.outcomes) == {"served"}, f"renewals fail with no flood: {before.outcomes}")
    lease = run(*etcdctl("lease", "grant", 3)).split()[1]
    cluster.spawn("keep-alive", *etcdctl("lease", "keep-alive", lease))
    runaway = None if CONTROL else writer("runaway", clients=20_000, bytes=5000, seconds=18)
    time.sleep(6)
    during = renew(12)
    if runaway:
        runaway.finish()
    total = sum(during.outcomes.values())
    lost = 1 - during.outcomes.get("served", 0) / total
    is_kept = "granted with" in run(*etcdctl("lease", "timetolive", lease))
    return [
        Finding(is_kept, f"the lease was {'kept' if is_kept else 'lost'}"),
        Finding(lost == 0, f"{lost:.1%} of {total} renewals refused or timed out"),
        in_time("renewals' median", during.median, before.median, floor=1, times=20),
    ]


def at_members(cluster):
    return check(cluster)


def through_cache(cluster):
    return check(cluster, through_cache=True)


main(at_members, through_cache)
