"""One reader's costly lists do not delay everybody's live events.

For 15 s, 1,500 connections with one reader's certificate list pods by a field that has no index, and match nothing. The p99 of the
agents' and two controllers' events must stay within 100 ms, or three times what it was before. The events take a few percent of the
cache's three threads. The scans may be served, queued or refused.
CONTROL=1 sends no scans.
"""

from trial import CONTROL, Fleet, Flood, in_time, main, phase, urls, workload


def check(cluster, pods=40_000, edges=0, mode="scan"):
    cluster.build_flood()
    cluster.start(keys="p256", threads=3, edges=edges)
    fleet = Fleet(
        cluster, workload(pods=pods, writes=300, agents=800, controllers=2), phase("before", 8), phase("flood", 15), phase("end", 8)
    )
    fleet.wait_for("flood")
    if not CONTROL:
        Flood(cluster, "greedy", mode=mode, clients=1500, seconds=15, urls=urls(cluster.edges or cluster.caches)).finish()
    fleet.finish()
    findings = [fleet.promises()]
    for group in ("controllers", "agents"):
        delays = [fleet.event_delay(name, group) for name in ("flood", "before")]
        findings.append(in_time(f"{group}' events p99", *delays, floor=0.1, times=3))
    return findings


def scans(cluster):
    return check(cluster)


def small_scans(cluster):
    """Each is small enough to need no turn by itself."""
    return check(cluster, pods=8000)


def scans_through_edge(cluster):
    return check(cluster, edges=1)


def pages_through_edge(cluster):
    return check(cluster, edges=1, mode="first-page")


main(scans, small_scans, scans_through_edge, pages_through_edge)
