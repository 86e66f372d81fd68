"""A watch delivers every later change or fails as too old, also when the gateway ends it cleanly (promise 3; "How watches end").

Kubernetes' events expire many to a revision. The cache is stopped while it relays such a revision. kube-apiserver and etcd run on.
The client resumes from its last event, as every informer does after a clean end. Cases (both by default):
  prompt  the client reads as fast as it can, and the events are of ordinary size
  slow    the client is busy for a second, and the events are large
CONTROL=1: the cache is stopped only after the last deletion has arrived.
"""

from concurrent.futures import ThreadPoolExecutor

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
EVENTS = f"{DEFAULT}/events"


def run(rig, count, pad, pause):
    rig.cache_flags = ("--shutdown-delay-duration", "0s")
    rig.start("--event-ttl", "20s")  # The events of one second then share a lease. By default those of a minute do.

    def create(first):
        conn = rig.connect(API)
        for i in range(first, count, 8):
            event = {"metadata": {"name": f"e{i}", "annotations": {"pad": "x" * pad}}, "involvedObject": {"namespace": "default"}}
            need(ask(conn, EVENTS, "POST", event).status == 201, "an event was refused")

    list(ThreadPoolExecutor(8).map(create, range(8)))
    first = rig.call(CACHE, EVENTS).json()
    held, revision = {it["metadata"]["name"] for it in first["items"]}, first["metadata"]["resourceVersion"]
    need(len(held) == count, "events expired too soon")

    def follow(seconds, on_event):
        """Whether the watch was served, and ended cleanly."""
        nonlocal revision
        path = f"{EVENTS}?watch=true&allowWatchBookmarks=true&timeoutSeconds={seconds}&resourceVersion={revision}"
        answer = send(rig.connect(CACHE, timeout=60), path)
        rest = b""
        while answer.status == 200 and (chunk := answer.read1(1 << 20)):  # A stream that is broken off raises.
            *lines, rest = (rest + chunk).split(b"\n")
            for event in map(json.loads, lines):
                if event["type"] == "ERROR":
                    return False
                revision = event["object"]["metadata"]["resourceVersion"]
                if event["type"] == "DELETED":
                    held.discard(event["object"]["metadata"]["name"])
                    on_event()
        return answer.status == 200

    def stop_once():
        if len(held) == (0 if CONTROL else count - 1):
            rig.cache.terminate()
            time.sleep(pause)

    try:
        if not follow(40, stop_once):
            return []
    except BROKEN:
        print("  the stream was broken off")
    print(f"  the watch ended after {count - len(held)} of {count} deletions, at revision {revision}")
    rig.cache.wait()
    rig.start_cache()
    need(until(lambda: not rig.call(API, EVENTS).json()["items"], 20), "the events did not expire")
    if not follow(3, lambda: None):
        return []
    return [f"the resume was served, and the client keeps {len(held)} of {count} events that are gone"] * bool(held)


def prompt(rig):
    return run(rig, 600, 500, 0)


def slow(rig):
    return run(rig, 200, 100_000, 1)


main(prompt, slow)
