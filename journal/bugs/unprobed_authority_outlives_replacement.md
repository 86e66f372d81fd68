# A replaced CA with no probe stays trusted while kube-apiserver cannot publish its successor

Status: fixed.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** The manual says that a CA which kube-apiserver drops stops counting within 10 s. 25 s after kube-apiserver began to answer 401, that CA's administrator listed and wrote secrets through the cache. It takes an operator's step (a CA with no probe is replaced by a namesake) during an ordinary fault (an admission webhook for config maps is down). It showed in 2 of 2 runs, and not in the control. 0.6.0 has it too.

**Cause.** A key is doubted only by the published list, and an undoubted key needs no verdict (`crates/gateway/src/apiservers/standing.rs:105`). Here the cache has two signs that it does not use: `--ca` holds a namesake, and that has a probe, which is not shown because its signer is unpublished.

**Fix.** A namesake in `--ca` makes a key doubted, as a published one does, unless its own probe is refused. The key then counts only while its probe is accepted.

**Test.** `a_key_needs_a_probe_once_the_file_has_a_namesake_that_is_not_published` in `crates/gateway`, and `bugs/scripts/unprobed_authority_outlives_replacement.py`.

**Cost.** Of two namesakes in `--ca`, one needs a probe even if kube-apiserver has never trusted the other.
