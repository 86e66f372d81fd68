# Snapshots from a member of 0.5.0 left a cache refusing reads, with no advice

Status: fixed.

**Found by** a model's reading of [timelines](../timelines.md), as a suspected wrong answer. It gives none, and no 410 either.

**How it showed.** A cache was upgraded before the last member, against the manual's order. While it was paused, both upgraded members copied their state from the member of 0.5.0.
The cache then refused consistent reads for good. Neither its status nor its log said to restart it.

**Cause.** Such a snapshot has no timelines, so each list began after the cache's position. A short list never passes for a longer one, since a cache goes on only if it finds its own random id there.
But the cache took it for a passing state of one member, and waited for another with a longer list.

**Fix.** The cache still refuses, and now says so in its log, in `tidemark status` and by the alert `RefusedUpstream`: finish the upgrade, and restart the cache.
In the manual's order it cannot happen, because no member of 0.5.0 is left when the first cache follows timelines.

**Test.** `timelines::a_cache_refuses_a_list_of_timelines_that_begins_too_late_and_names_the_remedy`, and `bugs/scripts/old_snapshot_strands_cache.py` with 0.5.0 itself.

**Tried and failed.** Nothing. The cache could start over by itself, but members that have all gone back to disks of 0.5.0 show the same lists, and clients could then resume across lost writes.

**Since 0.8.0** the script is deleted, because it needed a process of a release that [may no longer run beside this one](../carry-less.md).
