# A cache that was given another etcd user's certificate stays down once the old user is deleted

Status: fixed.

**Found by** a model tester of caches in front of etcd.

**How it showed.** The manual says that certificates are reread each second, and that a cache works if its certificate names a user with the listed
permissions. Its section on rotation names only `--cert` and not `--upstream-cert`, and does not speak of a new name. With authentication on in etcd 3.7, a
cache's files were replaced by those of a second such user, and the first was deleted 5 s later. After 30 s lists still got 429, and `/readyz` failed. The log
said that the certificate may not read the prefix, although the one on disk may. It showed in 3 of 3 runs, and not if the cache was restarted in between.

**Cause.** etcd takes the user from a connection's handshake. `crates/mirror/src/upstream/members/member.rs:302` replaces the connection for probes only if it
has broken, so one on which every probe gets `PermissionDenied` is kept, and the new certificate is never shown.

**Fix.** A probe that is denied makes the cache give up its connections to that member, those for clients' calls too. The next ones show the certificate on disk.

**Test.** `TestACacheShowsItsNewCertificateOnceEtcdHasDeletedItsOldUser`, and `bugs/scripts/cache_keeps_deleted_etcd_user.py`.

**Cost.** The cache compares its state with etcd's once, as after any lost connection.
