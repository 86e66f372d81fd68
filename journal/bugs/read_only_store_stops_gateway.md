# On a read-only store, a cache that could not record the defaults listed nothing

Status: fixed.

**Found by** a model tester of the operator's tools, by reading.

**How it showed.** The store was read-only, as after a move, and its record named other defaults than kube-apiserver's. A cache that started answered lists with 429.

**Cause.** It took the refusal of its write for a passing failure, [as it had for the record of definitions](read_only_store_stops_caches_lists.md). Where it did accept a refusal, as from a full store, it resumed watches although it had read that the defaults had changed.

**Fix.** Both records share one list of lasting refusals. If the record that cannot be replaced names other defaults, nothing resumes from before that moment.

**Test.** `TestGatewayListsFromAReadOnlyStoreAndResumesNothingFromOtherDefaults` in `compat/suite` failed without the fix.

**Cost.** In that case, a watch from the store's current revision gets 410 until the next write.

**Tried and failed.** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `TestGatewayListsFromAReadOnlyStoreButServesNothingItselfUnderOtherDefaults`.
