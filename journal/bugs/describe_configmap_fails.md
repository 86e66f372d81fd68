# `kubectl describe configmap` fails on a cache on its own, unless events are declared

Status: open.

**Found by** a model tester of the wire formats.

**How it showed.** `kubectl describe configmap` printed only `Unable to find "events"`. With events declared it works.

**Cause.** kubectl's describer of config maps fails if its search for events does, and a cache with the default collections answers that with 404.

**Tried and failed.** kubectl goes on only after a 200, and I set both ways to one aside without building them. An empty list for events that are not served would be a wrong answer. Serving events by default gives the same one where kube-apiserver keeps them in a store of their own, as large clusters do: every `describe` would say that there are none. It would also take any key with `/events/` in it for a misplaced object.

**Test.** `bugs/scripts/describe_configmap_fails.py`, which is expected to fail.
