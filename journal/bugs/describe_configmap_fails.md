# `kubectl describe configmap` fails on a cache on its own, unless events are declared

Status: open.

**Found by** a model tester of the wire formats.

**How it showed.** `kubectl describe configmap` printed only `Unable to find "events"`. With events declared it works.

**Cause.** kubectl's describer of config maps fails if its search for events does, and a cache with the default collections answers that with 404.

**Tried and failed.** kubectl goes on only after a 200, and an empty list for events that are not served would be a wrong answer. So I tried what a default collection of events would do, by declaring one. The script's control shows that `describe` then works. But against a kube-apiserver 1.37 that keeps events in a store of their own, as large clusters do, it printed `Events: <none>` for a config map that had a warning. That trades an error which names its cause for a wrong answer, so events stay undeclared. A cache cannot tell such a store from one that has no events at present.

**Test.** `bugs/scripts/describe_configmap_fails.py`, which is expected to fail.
