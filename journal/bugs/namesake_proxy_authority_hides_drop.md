# The front proxy's authority hid that a client authority had been dropped

Status: fixed.

[Probes](../doubted-authorities.md) have since replaced this fix. Its case is now tested in `crates/gateway/tests/gateway/authorities.rs`.

**Found by** a model tester of the first fixes.

**How it showed.** A dropped authority still read secrets and wrote, if it had the name of the front proxy's authority or was that authority.

**Cause.** A handshake names the authorities of clients and of front proxies together, and [the first fix](removed_authority_stays_trusted.md) counted them all for clients.

**Fix.** The authority of the cache's proxy certificate is taken off the count. If it is published for clients too, the cache shows that certificate with no user every 2 s. A 401 means that it no longer vouches for clients. Further front proxies' authorities of the same name cannot be taken off, since the published list does not say whether they are still in use. That is part of [an open bug](ca_keeps_other_key_than_apiserver.md).

**Test.** `processes::an_authority_that_is_left_only_for_the_front_proxy_vouches_for_no_client` in `crates/gateway` failed without the fix. The script is `bugs/scripts/namesake_proxy_authority_hides_drop.py`.

**Cost.** With one authority for both, one more connection to each kube-apiserver every 2 s.

**Tried and failed.** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `an_authority_whose_name_is_left_only_for_front_proxies_vouches_for_no_client`.
