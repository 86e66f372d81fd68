"""Right: an object that kube-apiserver accepts and serves does not keep the cache from serving its kind, in any namespace.

A custom kind has a map of strings. A user with rights in one namespace creates an object whose map has the key
`$serde_json::private::RawValue`. Lists, gets and an open watch of another namespace are then compared with kube-apiserver's.
It runs from the project's root. CONTROL=1 uses the key `$plain`.
"""

import json
import os
import threading
import time

from rig import API, BROKEN, CACHE, main, need, send, until

KEY = "$plain" if os.environ.get("CONTROL") == "1" else "$serde_json::private::RawValue"


def widget(name, **spec):
    return {"apiVersion": "shop.example/v1", "kind": "Widget", "metadata": {"name": name}, "spec": spec}


def one_custom_object_stops_its_kind(rig):
    rig.start()
    theirs = rig.define("Widget", {"spec": {"type": "object", "additionalProperties": {"type": "string"}}})
    ours, faults, events = theirs.replace("default", "kube-public"), [], []
    rig.issue("tenant", "/CN=tenant"), rig.bind("tenant")
    revision = rig.write(ours, widget("first"))["metadata"]["resourceVersion"]
    rig.settle(ours)

    def follow(revision):
        """Resumes after a clean end or an error other than 410."""
        while 410 not in events:
            try:
                answer = send(rig.connect(CACHE, timeout=120), f"{ours}?watch=1&resourceVersion={revision}")
                for event in map(json.loads, answer) if answer.status == 200 else [{"object": {"code": answer.status}}]:
                    events.append(event["object"].get("code") or event["object"]["metadata"]["name"])
                    revision = event["object"].get("metadata", {}).get("resourceVersion", revision)
            except BROKEN:
                pass
            time.sleep(1)

    threading.Thread(target=follow, args=(revision,), daemon=True).start()
    time.sleep(1)
    need(rig.call(CACHE, theirs, "POST", widget("odd", **{KEY: "x"}), user="tenant").status == 201, "the object was refused")
    rig.write(ours, widget("second"))
    began = time.monotonic()
    for stage in ("running", "running", "running", "restarted"):
        if stage == "restarted":
            if not until(lambda: "second" in events, 10):
                faults.append(
                    f"after {time.monotonic() - began:.0f} s the open watch of another namespace lacks a later object; it got {events}"
                )
            rig.kill(rig.cache), rig.start_cache()
        for path in (ours, f"{ours}/second"):
            need(rig.call(API, path).status == 200, "kube-apiserver does not serve it")
            asked, answer = time.monotonic(), rig.call(CACHE, path)
            print(f"{stage} cache, at {asked - began:.0f} s: {path} gives {answer.status} after {time.monotonic() - asked:.1f} s")
            if answer.status != 200 or b'"second"' not in answer.body:
                faults.append(f"a read of another namespace gives {answer.status} on the {stage} cache")
    return list(dict.fromkeys(faults))


main(one_custom_object_stops_its_kind)
