# An authority that a namesake had replaced still got in through the cache

Status: fixed.

[Probes](../doubted-authorities.md) have since replaced this fix. Its case is now tested in `crates/gateway/tests/gateway/authorities.rs`.

**Found by** a model tester of clients and connectors.

**How it showed.** kube-apiserver's authority was replaced by a new one of the same name, and the cache's `--ca` was a copy with only the old one. The old administrator still read secrets and wrote.

**Cause.** The handshake names that subject once before and after, and the published list keeps both keys. [The cache then followed `--ca`](removed_authority_stays_trusted.md), because giving the new key up again looks the same.

**Fix.** A namesake that was published later now counts as a rival too. With more rivals than the handshakes name, the old key's clients get 429 and `/readyz` fails.
At first any later write of `--ca` lifted that, which was [a bug of its own](rewritten_ca_keeps_replaced_authority.md).

**Test.** `processes::an_authority_whose_namesake_has_taken_its_place_vouches_for_nobody` in `crates/gateway` failed without the fix. The script is `bugs/scripts/replaced_authority_stays_trusted.py`.

**Cost.** If a namesake is added only at a kube-apiserver that a cache does not reach, that cache is not ready until one that it reaches has it too. The cache on the node where the file was changed goes on serving.

**Tried and failed.** Nothing was built. Always trusting the newest keys would stop every cache after a rotation that was given up, until someone edited the config map.

**Since 0.6.0,** which works otherwise here, the test is `of_two_namesakes_only_the_one_that_kube_apiserver_has_kept_counts`.
