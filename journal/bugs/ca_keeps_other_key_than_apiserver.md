# A dropped authority stays trusted if `--ca` keeps it in place of its namesake

Status: open.

**Found by** the model that fixed [a `--ca` that is only written again](rewritten_ca_keeps_replaced_authority.md).

**How it showed.** kube-apiserver and a copy in `--ca` both had an old and a new key of one subject. kube-apiserver dropped the new key, and the copy dropped the old one. The new key's administrator still read secrets at the cache.

**Cause.** Everything that the cache can see is as after a finished rotation: the config map has both keys, each handshake names the subject once, and `--ca` has the new key. Three more runs have a harmless twin. The second is the script's case `earlier`, and the others are known by reading:

- kube-apiserver drops the old key and `--ca` the new one. To a running cache that is a rotation which was given up.
- kube-apiserver moves to a key whose certificate is dated earlier, and `--ca` is left alone. That looks like a finished rotation the other way.
- kube-apiserver drops a client authority that `--ca` keeps, and has two authorities of that name for front proxies. That looks like a finished rotation of the front proxy's.

**Fix.** None is known that lets a rotation finish. Only the holder of a certificate's key can show it to kube-apiserver, so the cache can neither ask about it nor pass the request on.

**Tried and failed.** Only by reading. The cache could refuse whenever more keys are published than named. But the config map keeps a key until it expires, and cannot lose it while any kube-apiserver has it. So every
finished rotation would stop all caches until someone deleted the config map. Relaying such a client's TCP connection would be exact, but the cache would then serve nobody from memory after a rotation.

**Test.** `bugs/scripts/ca_keeps_other_key_than_apiserver.py`, which is expected to fail.
