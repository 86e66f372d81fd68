# With only the API, a change is lost if kube-apiserver has forgotten half of its transaction

Status: fixed.

**Found by** a model tester.

**How it showed.** A program changed two config maps in one transaction at etcd. 77 s and 99 changes later, a cache that had been cut off since just before it came back.
Its consistent lists had the old first object for good, and a watcher got only the second change. A resume from there at a new cache skipped the first change too.
0.7.0 has only the second fault. With 98 changes both passed.

**Cause.** A watch cache forgets one change at a time, and accepts a watch from just before the oldest that it has left. The long watch trusted every revision of
[a backlog](moved_watch_skips_rewritten_version.md), and the replay of this mode did not start one revision early, as the other does.

**Fix.** Only the revision right after a watch's start can be affected.

- The long watch has that revision counted too. The second watch starts one revision earlier, and if that is refused, a list at the revision decides.
- A replay starts one revision early (`reflector/replay.rs`). If that is refused it starts at the revision itself, where a new watch cache may have begun, and gives up if the very next revision has a change, unless [fewer than 100 are remembered](first_change_expires_resume.md).

**Cost.** One more dial for a move, if the next revision changed the kind. A resume at a new cache reaches back one change less, if it starts right before that change.

**Test.** `bugs/scripts/watch_cache_forgets_half_a_revision.py`, in CI. Both cases fail without the fix.
