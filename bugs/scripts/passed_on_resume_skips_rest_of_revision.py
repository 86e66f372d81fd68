"""A watch delivers every later change or fails as too old, also if it is passed on (promise 3).

Kubernetes' events expire many to a revision. The cache is killed while it relays such a revision to a client that is busy, and started again.
The client resumes from its last event. Cases (both by default):
  shared  the events lie in the etcd that the cache follows
  apart   they have an etcd of their own
CONTROL=1: the cache is killed only after the last deletion has arrived.
"""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
EVENTS, COUNT = f"{DEFAULT}/events", 200


def run(rig, *flags):
    rig.start("--event-ttl", "20s", *flags)  # The events of one second then share a lease. By default those of a minute do.

    def create(i):
        event = {"metadata": {"name": f"e{i}", "annotations": {"pad": "x" * 100_000}}, "involvedObject": {"namespace": "default"}}
        need(rig.call(API, EVENTS, "POST", event).status == 201, "an event was refused")

    list(ThreadPoolExecutor(8).map(create, range(COUNT)))
    first = rig.call(CACHE, EVENTS).json()
    held, revision = {it["metadata"]["name"] for it in first["items"]}, first["metadata"]["resourceVersion"]
    need(len(held) == COUNT, "events expired too soon")

    def events(seconds):
        answer = send(rig.connect(CACHE, timeout=60), f"{EVENTS}?watch=true&timeoutSeconds={seconds}&resourceVersion={revision}")
        need(answer.status == 200, f"the watch got {answer.status}")
        return (json.loads(line) for line in answer if line.endswith(b"\n"))

    with suppress(*BROKEN):
        for event in events(40):
            need(event["type"] == "DELETED", f"the first watch got {event['type']}")
            revision = event["object"]["metadata"]["resourceVersion"]
            held.remove(event["object"]["metadata"]["name"])
            if len(held) == (0 if CONTROL else COUNT - 1):
                rig.kill(rig.cache)
    need(rig.cache.poll() is not None, "the deletions did not come")
    rig.start_cache()
    need(until(lambda: not rig.call(API, EVENTS).json()["items"], 20), "the events did not expire")
    for event in events(3):
        if event["type"] == "ERROR":
            print(f"  the resume got {event['object']['code']}, with {len(held)} deletions to come")
            return []
        held.remove(event["object"]["metadata"]["name"])
    return [f"the resume was served, and the client keeps {len(held)} of {COUNT} events that are gone"] * bool(held)


def shared(rig):
    return run(rig)


def apart(rig):
    own, peer = f"http://127.0.0.1:{SPARE}", f"http://127.0.0.1:{MOCK}"
    urls = ("--listen-client-urls", own, "--advertise-client-urls", own, "--listen-peer-urls", peer)
    etcd = rig.spawn("other", TOOLS / "bin/etcd", "--data-dir", "other", "--unsafe-no-fsync", *urls)
    rig.wait_ready("other", etcd, lambda: plain(SPARE, "/health"))
    return run(rig, "--etcd-servers-overrides", f"/events#{own}")


main(shared, apart)
