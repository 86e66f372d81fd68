# A ready cache refuses a list with 429 at the moment when kube-apiserver's old defaults end

Status: fixed.

**Found by** CI, where `TestGatewayServesTheDefaultsOfAFeatureGateAsSoonAsKubeAPIServerIsBack` failed once.

**How it showed.** kube-apiserver was back with another feature gate, and the cache was ready. A list got 429, "the cache is waiting for kube-apiserver".

**Cause.** The test had killed a cache that held the old defaults. Its lease ran out just as kube-apiserver became ready, which ended the history of every kind. A read that waited on a history as it ended was refused, or forwarded, while one that came a moment later waited for the next history. The window was up to 250 ms wide, since a quiet kind looks at the record of defaults only at its next tick, or when a read wakes it.

**Fix.** Such a read starts over, and so waits for the next history. That holds for every end of a history: other defaults, a new floor, a changed CRD or a gap. After four histories it is refused or forwarded as before. The next history also begins at once, unless the last one lasted under 200 ms.

**Test.** `TestGatewayAnswersEveryListFromMemoryWhileOtherDefaultsEnd` in `compat/`, which got CI's very answer without the fix, and `a_read_that_meets_the_end_of_a_history_is_answered_from_the_next` in `crates/gateway`.

**Other tests.** By reading, the same race lay behind every test that reads without a retry after defaults end: `TestGatewayServesWhatAnUpgradedKubeAPIServerDoes`, and those that call `listedAt`. A restart with the same defaults ends no history.

**Cost.** A read that starts over counts again in `tidemark top` and at its priority level, as the client's own retry did.

**Not built.** Keeping the state, and ending only the watches. It would spare a list, but for only one of the causes.
