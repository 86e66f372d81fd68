# etcd's progress overtakes an event, and the cache loses it

Status: fixed.

**Found by** a model that compared the cache's assumptions with etcd's source.

**How it showed.** Behind a test server that sends a progress notification before `created`, as etcd can, a consistent list lacked an acknowledged pod. It was not provoked on etcd itself.

**Cause.** etcd's `sendLoop` holds a watch's events back until it has sent `created`, but sends progress at once. The feed believed that progress, and went on after the events that it covered.

**Fix.** A watch ignores progress until its stream has said `created`. The feed repeats its request for progress anyway.

**Test.** `upstream_watch::progress_that_comes_before_created_skips_no_event`.

**Cost.** None was seen.

**Tried and failed.** Nothing.
