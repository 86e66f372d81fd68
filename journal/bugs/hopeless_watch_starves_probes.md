# A paused cache kept a hopeless watch for as long as that watch kept etcd from answering

Status: fixed.

**Found by** the script of [an earlier bug](paused_cache_never_catches_etcd.md), at a load average of about 190 on 32 cores.

**How it showed.** After a pause of 15 s a cache refused reads for 55 s, and a second cache refused 242 of 243.

**Cause.** Only probes told the feed how far behind it was. An etcd that is short of processor time takes longer for one pass of the lagging watch than a probe waits. So the feed saw no lag, and kept the watch. With etcd on a share of one core, a cache reported a lag of 0 for 27 s while it was over 40,000 revisions behind.

**Fix.** The feed also goes by the revision in the header of each response of its watch.

**Test.** `upstream_watch::a_hopeless_watch_is_given_up_although_no_probe_is_answered` failed without the fix.

**What remains.** The first pass cannot be avoided, and reads are refused while etcd answers no probe. One run of each, with debug builds and 3,000 writes a second offered:

| etcd's share of one core | Fresh after, before the fix | With it |
| --- | --- | --- |
| A third | 3 s | 4 s |
| A sixth | Not within 44 s | 21 s |

These runs vary widely, and do not measure the gain. In the one of 44 s a probe did get through, and the watch was left. etcd stayed too slow to be copied.
