# A healthy cache vouches for one that follows a stray etcd

Status: fixed.

**Found by** a model tester who attacked the rule of [trust](../trust.md).

**How it showed.** A cache named two caches, of which one was restarted in front of an etcd with `--force-new-cluster`. When the other stopped, a consistent list mixed both histories.

**Cause.** Only its list of members tells such an etcd from its cluster, and a cache was never asked for one.

**Fix.** In front of etcd, a cache upstream is asked for the members too, and passes that call on. They are compared as etcd's own are, for probes, votes and every other connection.

**Test.** `strays::a_cache_that_follows_a_stray_etcd_is_a_stray_too`.

**Cost.** Each chained cache reads the members of etcd once a second, as a cache that follows etcd itself does.

**Tried and failed.** Nothing.
