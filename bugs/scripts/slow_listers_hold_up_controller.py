"""A new controller syncs promptly while many slow clients are in the middle of large lists.

1,600 clients, each with its own certificate, list 7,000 pods and read 100 KB/s. They use little of the cache's processors and nothing
limits its link. Five controllers that start 20 s later must all be fresh within 1 s, or three times what five others took before the
listers came. The listers may be served, queued or refused.
CONTROL=1 starts no listers.
"""

from trial import CONTROL, Fleet, in_time, main, phase

WORKLOAD = """
    nodes = 200
    encoding = "protobuf"
    drain_seconds = 5
    collections.pods = { objects = 7000, mean_bytes = 9000, writes_per_second = 20 }
    writes.transaction = 0
    clients.own_certificate = true
    readers.early = { count = 5, bulk = true }
    readers.late = { count = 0, bulk = true }
    readers.listers = { count = 0, action = "list", rate = 0, bytes_per_second = 100000 }
"""


def check(cluster):
    cluster.start(keys="p256", threads=4)
    listers = f"readers.listers.count = {0 if CONTROL else 1600}"
    fleet = Fleet(
        cluster,
        WORKLOAD,
        phase("before", 3, "wait_for_fresh_seconds = 20"),
        phase("fill", 20, listers),
        phase("join", 35, listers, "readers.late.count = 5"),
        phase("end", 2, "readers.listers.count = 0", "readers.late.count = 5", "wait_for_fresh_seconds = 20"),
    )
    fleet.finish()
    late, early = fleet.figures("join", "late")["fresh_max_s"], fleet.figures("before", "early")["fresh_max_s"]
    return [in_time("slowest controller's sync", late, early, floor=1, times=3), fleet.promises()]


main(check)
