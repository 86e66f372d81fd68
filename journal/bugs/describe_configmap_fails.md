# `kubectl describe configmap` fails on a cache on its own, unless events are declared

Status: fixed.

**Found by** a model tester of the wire formats.

**How it showed.** `kubectl describe configmap` printed only `Unable to find "events"`. With events declared it works.

**Cause.** kubectl's describer of config maps fails if its search for events does, and a cache with the default collections answers that with 404.

**Tried and failed.** kubectl goes on only after a 200, and an empty list for events that are not served would be a wrong answer. So I tried what a default collection of events would do, by declaring one. The script's control shows that `describe` then works. But against a kube-apiserver 1.37 that keeps events in a store of their own, as large clusters do, it printed `Events: <none>` for a config map that had a warning. That trades an error which names its cause for a wrong answer.

**Fix.** With writes over HTTP, a platform's Events lie in the cache's own store, so they are a default collection. The wrong answer needs a kube-apiserver, and every kube-apiserver creates the key `ranges/servicenodeports`. A cache that finds that key answers 404 for undeclared events as before, and says how to declare them. So on such a store `describe configmap` still needs the declaration, on purpose.

**Test.** `bugs/scripts/describe_configmap_fails.py`, and `events_need_a_declaration_in_a_store_that_kube_apiserver_uses` and `events_expire_and_other_objects_keep_the_lease_that_they_have` among the cluster tests.
