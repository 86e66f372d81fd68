# With only the API, a lost connection on an idle etcd has a kind's lists forwarded until the next write

Status: fixed.

**Found by** a model tester of [the fix for stalled revisions](stalled_revision_skips_rewritten_version.md), which brought it in. No release had it.

**How it showed.** A config map was etcd's last write, and the balancer dropped the cache's connections. Each consistent list then waited 5 s and was forwarded, and the cache listed the kind again and again.

**Cause.** The list at a new watch's start cleared only the doubts from before that watch. The loss of the probes' connections was a later one, and on an idle etcd no list at a later revision followed.

**Fix.** If the watch has not moved since its start, that list clears all doubts from before the list.

**Test.** `bugs/scripts/open_seam_keeps_stale_doubt.py`.
