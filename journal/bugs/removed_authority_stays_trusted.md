# An authority that kube-apiserver had dropped still got in through the cache

Status: fixed.

**Found by** a model tester of the known issues.

**How it showed.** The cache's `--ca` was a copy. 25 s after kube-apiserver began to answer 401, the dropped authority's administrator still read secrets and wrote.

**Cause.** The cache went by `--ca` and kube-apiserver's config map, which keeps an authority until it expires.

**Fix.** An authority must also be named in the latest TLS handshake of every running kube-apiserver. The cache dials each address every 2 s. A request whose certificate was judged before the names shrank gets 429, so the first connection to a restarted process lets nobody slip through.

A handshake gives subjects and no keys, but it repeats a subject for each certificate. If `--ca` has more keys of one subject than any kube-apiserver names, the cache cannot tell which was dropped. It refuses their clients with 429, and fails `/readyz` with the cause.

A `--ca` with only one of the keys is the subject of later entries: it may have [the old one](replaced_authority_stays_trusted.md), or [be edited the other way](ca_keeps_other_key_than_apiserver.md), which is open.

**Test.** `processes::an_authority_that_the_handshake_no_longer_names_vouches_for_nobody` in `crates/gateway` failed without the fix. The script is `bugs/scripts/removed_authority_stays_trusted.py`.

**Cost.** A full TLS handshake every 2 s for each address, and no resumed handshakes with the cache's own certificates. A new authority counts only once every kube-apiserver has it.

**Tried and failed.** Nothing.
