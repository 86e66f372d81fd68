# A dropped authority stayed trusted if `--ca` kept it in place of its namesake

Status: fixed.

**Found by** the model that fixed [a `--ca` that is only written again](rewritten_ca_keeps_replaced_authority.md).

**How it showed.** kube-apiserver and a copy in `--ca` both had an old and a new key of one subject. kube-apiserver dropped the new key, and the copy dropped the old one. The new key's administrator still read secrets at the cache.

**Cause.** Everything that the cache can see is as after a finished rotation: the config map has both keys, each handshake names the subject once, and `--ca` has the new key. Three more runs have a harmless twin. The second is the script's case `earlier`, and the others are known by reading:

- kube-apiserver drops the old key and `--ca` the new one. To a running cache that is a rotation which was given up.
- kube-apiserver moves to a key whose certificate is dated earlier, and `--ca` is left alone. That looks like a finished rotation the other way.
- kube-apiserver drops a client authority that `--ca` keeps, and has two authorities of that name for front proxies. That looks like a finished rotation of the front proxy's.

**Fix.** The cache [asks kube-apiserver with a certificate of its own](../doubted-authorities.md) from each doubted key.

**Test.** `authorities::of_two_namesakes_only_the_one_that_kube_apiserver_has_kept_counts` in `crates/gateway`. The script is `bugs/scripts/ca_keeps_other_key_than_apiserver.py`, which shows the fault with 0.5.0.

**Cost.** A doubted key's clients get 429 until its probe has been issued.

**Tried and failed.** This entry first said that no fix lets a rotation finish, since only the holder of a key can show its certificate. It overlooked that the daily `tidemark certs` holds the authority's key.
