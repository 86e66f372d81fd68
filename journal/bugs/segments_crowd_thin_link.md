# On a thin link, catching up with etcd in segments took twice as long

Status: fixed.

**Found by** a model tester of [the catch-up in segments](paused_cache_never_catches_etcd.md), which caused it.

**How it showed.** At 20 Mbit/s, a cache that had missed 12,000 revisions refused reads for 152 s and fetched 359 MiB. With one watch it had taken 60 s and 139 MiB.

**Cause.** Twelve segments shared the link, so none was whole before the feed left its member for being behind. Each move threw all twelve away.

**Fix.** Once a catch-up has been left while its bytes were arriving, one watch does the rest. The script now takes 59 s and 139 MiB.

**Test.** `upstream_watch::a_catch_up_that_fills_its_link_gives_way_to_one_watch`, and `bugs/scripts/segments_crowd_thin_link.py`.

**Cost.** The first attempt is still lost.
