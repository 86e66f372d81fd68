# One custom object stopped its whole kind

Status: fixed.

**Found by** a model tester of earlier leads.

**How it showed.** An object had the key `$serde_json::private::RawValue`. Lists of other namespaces got 429, and their watches went silent.

**Cause.** With its feature `raw_value`, serde_json refuses that key even in a value that it skips. The failed list counted as a server that does not answer, and was retried for ever.

**Fix.** The feature is off in the whole workspace, and lists are cut by serde_json's byte offsets. A list that cannot be parsed counts as refused, so its kind is passed on.

**Test.** `TestGatewayServesAKindWhateverKeysItsObjectsHave` in `compat/suite` failed on 0.4.0. The script is `bugs/scripts/one_custom_object_stops_its_kind.py`.

**Cost.** Nothing that was measured.

**Tried and failed.** Nothing.
