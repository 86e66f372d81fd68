# A later page was told to retry although its CRD had changed

Status: fixed.

**Found by** `TestGatewayExpiresAPageThatWouldNotContinueItsList`, which failed in 1 of 48 runs, and with 0.5.0 in 5 of 96.

**How it showed** A later page that came right after a change of its CRD got 429, "the kind has just changed". The client waited up to 3 s, and only its retry got the 410. No object was wrong.

**Cause** The page arrived before the cache had seen the change, so it went to memory, and the cache caught up while it waited. Any read that found its kind undecided afterwards was told to retry, before its token was looked at.
To look at the token first would not have been enough: the revision from which a kind has its form moves only once a survey has read the new definition.

**Fix** Such a page gets 410 if the store has written the definition since its list began. A page that is passed on already went by that rule.

**Test** The same one, unchanged. It passed in all of 96 runs. It meets the race only by chance.

**Cost** A write that leaves the form alone, such as an annotation of the CRD, now also expires a page that is in flight at that moment.

**Tried and failed** Nothing.
