# `kubectl describe configmap` fails on a cache on its own, unless events are declared

Status: open.

**Found by** a model tester of the wire formats.

**How it showed.** `kubectl describe configmap` printed only `Unable to find "events"`. With events declared it works.

**Cause.** kubectl's describer of config maps fails if its search for events does, and a cache with the default collections answers that with 404.

**Fix.** None has been tried yet.

**Test.** `bugs/scripts/describe_configmap_fails.py`, which is expected to fail.
