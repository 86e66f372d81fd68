# A replaced authority stays trusted if a wrong `--ca` is written again

Status: open.

**Found by** the model that fixed [the case of a copy that is left alone](replaced_authority_stays_trusted.md).

**How it showed.** The cache refused the old authority after the replacement. Its `--ca` was touched, and the old administrator read secrets again.

**Cause.** Two runs look alike. In both, the config map has an old and a new key of one subject, each handshake names that subject once, and `--ca` was last written with only the old key.
kube-apiserver has either moved to the new key or given it up again. The same holds the other way round, if `--ca` has only the new key and kube-apiserver has gone back to the old.

**Fix.** None is known. The cache cannot ask or pass the request on: only the holder of a certificate's key can show it to kube-apiserver, and the cache may hold none from that authority.

**Tried and failed.** Only by reading. The cache could refuse whenever more keys are published than named. But the config map keeps a key until it expires, so every cache would stop after every finished rotation.
Having kube-apiserver publish its list anew needs a right to write that config map, with which a cache could also add an authority for every aggregated server.

**Test.** `bugs/scripts/rewritten_ca_keeps_replaced_authority.py`, which is expected to fail.
