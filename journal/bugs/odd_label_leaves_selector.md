# A label that was no string left its selector

Status: fixed.

**Found by** a model tester who wrote scripts for the known issues.

**How it showed** After the label `"2"` was rewritten as `2`, watchers of `tier=2` were told DELETED, and `!tier` listed the object.

**Cause** Decoding dropped such a label, and served the object.

**Fix** Such a value is damaged in every collection. `null` reads as an empty string, as in Go. See [Agreeing on damage](../agreeing-on-damage.md).

**Test** `a_label_that_is_no_string_fails_those_who_select_it_or_the_version_before` in `crates/kube/tests/protocol/damage.rs`, and
`an_overwritten_pod_fails_its_node_alone_under_any_prefix_and_after_compaction` in `crates/tidemark/tests/cluster/http_api/overwritten.rs`.

**Cost** Objects with such labels were served by 0.4.0, and now fail their readers.

**Tried and failed** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `a_pod_that_was_overwritten_in_0_5_fails_its_node_alone_under_any_prefix`.

**Since 0.8.0** the script upgrades the store before it starts a cache, because no cache [follows a member of 0.5.0](../carry-less.md).
