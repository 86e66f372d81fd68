# Behind an HTTP/2 proxy, a cache passed writes on to a stray

Status: fixed.

**Found by** a model tester of the fixes to the cache's trust.

**How it showed.** A cache reached its members through HAProxy in `mode http`. One of three came back as an empty cluster, and took puts that the cache then confirmed. A member on an older disk got puts and renewals, even after the cache had refused it. 0.4.0 loses such puts too.

**Cause.** The cache checked the server only when it dialled the connection for clients' calls. The proxy kept that connection open, and also held requests until a server listened again.

**Fix.** A call names the run that the cache trusts, and any other server refuses it unread, so it is sent again elsewhere. The connection for clients' calls now lasts no longer than the trust in the connection for probes. etcd needs [a third rule](proxy_delivers_write_to_stray_etcd.md).

**Test.** `strays::a_write_that_a_proxy_delivers_to_a_stray_is_not_confirmed` and `old_members::it_gets_no_write_once_the_cache_has_refused_its_older_disk` failed without the fix. The script is `bugs/scripts/write_behind_proxy_reaches_stray.py`.

**Cost.** One more header on each call that is passed on. Servers before 0.5.0 ignore it, which leaves [an open bug](released_stray_takes_proxied_writes.md) until the members are upgraded.

**Tried and failed.** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `an_older_disk_that_lacks_only_a_relayed_write_gets_no_call`.
