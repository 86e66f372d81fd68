# An authority that a namesake had replaced still got in through the cache

Status: fixed.

**Found by** a model tester of clients and connectors.

**How it showed.** kube-apiserver's authority was replaced by a new one of the same name, and the cache's `--ca` was a copy with only the old one. The old administrator still read secrets and wrote.

**Cause.** The handshake names that subject once before and after, and the published list keeps both keys. [The cache then followed `--ca`](removed_authority_stays_trusted.md), because giving the new key up again looks the same.

**Fix.** A file cannot speak against a key that came after it was written. So a namesake that was published later than the last change of `--ca` now counts as a rival too. With more rivals than the handshakes name, the old key's clients get 429 and `/readyz` fails, until `--ca` is written again. A cache that did not see the key arrive goes by the start of its validity.

Two pairs of runs [still look alike](rewritten_ca_keeps_replaced_authority.md), and in both the cache follows `--ca`. A wrong `--ca` may be written anew after the replacement, as after giving the new key up. And `--ca` may keep only the new key after kube-apiserver has gone back to the old one, as after a finished rotation.

**Test.** `processes::an_authority_whose_namesake_has_taken_its_place_vouches_for_nobody` in `crates/gateway` failed without the fix. The script is `bugs/scripts/replaced_authority_stays_trusted.py`.

**Cost.** If a namesake is added only at a kube-apiserver that a cache does not reach, or is given up again, that cache is not ready until its own `--ca` is written. The cache on the node where the file was changed goes on serving.

**Tried and failed.** Nothing was built. Always trusting the newest keys would stop every cache after a rotation that was given up, until someone edited the config map.
