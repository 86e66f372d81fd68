# A stray behind an HTTP/2 proxy told a cache who the members were

Status: fixed.

**Found by** a model that read how a cache counts its votes.

**How it showed.** A cache reached one member of three through HAProxy in `mode http`, and was paused while that member came back as an empty cluster. It then listed no objects, although the other two served them. 0.4.0 does the same.

**Cause.** The cache kept the list of members on the connection that it had last believed. The proxy kept that connection open, so the stray's list replaced it, and the stray then held one seat of one.

**Fix.** The members and the predecessors of the cache's history are copied when an answer is believed. Nothing that a server says later counts until it is believed again.

**Test.** `strays::a_stray_behind_a_proxy_does_not_tell_a_cache_who_the_members_are` failed without the fix. The script is `bugs/scripts/stray_behind_proxy_names_the_members.py`.

**Cost.** A cache learns of a change of members one probe later, which is at most 0.2 s.

**Tried and failed.** Nothing.
