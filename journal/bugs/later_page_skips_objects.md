# A paged list ended early once the cache had lost its own rights

Status: fixed.

**Found by** a model tester of the cache in front of Kubernetes.

**How it showed.** The second page of a custom kind was a 200 with no items, after 3 of 10 objects.

**Cause.** A kind that only discovery names has no key prefix. Its reason was replaced by one that counts as ours, so the token for kube-apiserver began with the whole key.

**Fix.** A page is passed on only if its kind has a prefix. It also gets 410 if the kind's definition or defaults have changed since the first page, whoever would answer it.

**Test.** `TestGatewayExpiresAPageThatWouldNotContinueItsList` in `compat/suite` failed on 0.4.0. The script is `bugs/scripts/later_page_skips_objects.py`.

**Cost.** A page that is passed on also expires after a write to its CRD that changed nothing.

**Tried and failed.** Nothing.
