# A malformed certificate was read in part, where Go refuses it

Status: fixed.

**Found by** the fuzz target `x509`, which signs chains of its own and compares our verdict with Go's.

**How it showed.** In its first minutes it found three kinds of chain that we trusted and kube-apiserver does not. None lets a stranger in.

| Chain | What it takes |
| --- | --- |
| A signer's list of excluded names is malformed, and its list of permitted names is not. The exclusions were ignored | A trusted signer has issued that |
| A subject has a malformed part. The name and groups from there on were ignored | The same |
| A copy of a certificate that is listed in `--ca` has another signature | The listed certificate's key |

**Cause.** x509-parser drops a list, or its rest, at a malformed item, and reports no error. And we compared only the signed part of a listed certificate.

**Fix.** The verifier counts the items of subjects and name constraints itself, and refuses a certificate if the library has found fewer. It compares the signature too.

**Test.** The last three in `crates/net/tests/certificates.rs`.

**What is left.** x509-parser also reads an item with a wrong tag, or a boolean other than 0 and 255, as what was evidently meant. Go refuses those. A trusted signer has to issue
such a certificate, and refusing them all would take a parser of our own. So the target excuses a damaged certificate that Go cannot parse.

**Tried and failed.** The first test of the exclusions passed without the fix, because a constraint with no list left was refused already.
