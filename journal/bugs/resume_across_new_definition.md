# A watch resumed across a change of its collection's definition

Status: fixed.

The fix and the tests below have since been replaced by [one record in the feed](../definitions-in-the-feed.md), and the script follows that.

**Found by** a model tester of declared kinds.

**How it showed** A client listed, the caches restarted with other `paths`, `defaults` or `prefix`, and the client resumed with no 410. It kept
objects that no longer matched, and never got those that now did. Continue tokens crossed in the same way.

**Cause** A revision says nothing of the definition that it was served under, and a cache keeps nothing on disk.

**Fix** One key in the store has, for each resource and each field's name, the meanings that are in use and the revision since which no other has
been. A resume or a page from before that gets 410. Built-in meanings are implied, so a cluster that declares nothing writes nothing. During a rolling
restart two meanings are in use, and any revision may come from either. A client may then go on only from a list on its own connection. Each meaning's
caches raise a count, and one that stands still for 5 s is dropped, which raises the revision. A cache that starts into such a dispute first waits 5
s, so that the others know of it.

**Test** `a_resume_or_a_page_expires_only_if_what_it_selects_by_has_changed` and `while_two_definitions_are_in_use_no_client_crosses_between_them` in
`crates/tidemark/tests/cluster/http_api/definitions.rs`.

**Cost** Each cache reads one key a second. The first list or watch at a cache waits for one read. While definitions differ, the watchers concerned
list again instead of resuming. The gaps of [a frozen cache](woken_cache_crosses_definition.md), [another `--prefix`](resume_across_new_prefix.md) and
[a record that cannot be written](unrecorded_definition_resumes.md) were closed later. Caches of 0.4.0 record nothing, which is [a fault of that upgrade](upgrade_resumes_across_new_selection.md).

**Tried and failed** I set two designs aside without building them. If superseded caches stopped serving, one cache that was started without the file
would stop all others. A lease for each cache would make every cluster write.

**Since 0.6.0,** which works otherwise here, the test is `a_cache_that_was_paused_hands_out_no_later_revision_under_its_old_definition`.
