# A replaced authority stayed trusted if a wrong `--ca` was written again

Status: fixed.

[Probes](../doubted-authorities.md) have since replaced this fix. Its case is now tested in `crates/gateway/tests/gateway/authorities.rs`.

**Found by** the model that fixed [the case of a copy that is left alone](replaced_authority_stays_trusted.md).

**How it showed.** The cache refused the old authority after the replacement. Its `--ca` was touched, and the old administrator read secrets again.

**Cause.** Two runs look alike. In both, the config map has an old and a new key of one subject, and each handshake names that subject once. kube-apiserver has either moved to the new key or given it up again.
The cache took a `--ca` that was newer than the new key for the operator's word that it had been given up.

**Fix.** No time counts any more. A namesake that was published later is a rival, unless this process has seen it in `--ca` and seen it taken out. With more rivals than the handshakes name, the old key's clients get 429.
A `--ca` that is edited the other way than kube-apiserver's file is [still believed](ca_keeps_other_key_than_apiserver.md).

**Test.** `processes::an_authority_whose_namesake_has_taken_its_place_vouches_for_nobody` in `crates/gateway` failed without the fix. The script is `bugs/scripts/rewritten_ca_keeps_replaced_authority.py`.

**Cost.** After a rotation that was given up, a cache that starts is not ready until someone deletes the config map, which kube-apiserver then writes anew. A running cache goes on, and warns of that.

**Tried and failed.** Only by reading. Without the exception for a running cache, giving up a rotation would stop all caches at once. The cache could delete the config map itself, but it would need a right to change it.

**Since 0.6.0,** which works otherwise here, the test is `of_two_namesakes_only_the_one_that_kube_apiserver_has_kept_counts`.
