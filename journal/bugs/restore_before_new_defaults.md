# After a restore to before a change of defaults, every second page got 410

Status: fixed.

[A set of defaults that the feed orders](../new-defaults.md#the-record-is-a-set) has since replaced this fix.

**Found by** a model tester of the fixes in front of kube-apiserver.

**How it showed.** etcd was restored with no flags, to a time before kube-apiserver got another gate. A running cache refused the second page of every new list.

**Cause.** Each kind remembered the revision at which its defaults or its definition had changed, which lay far ahead in the new history.

**Fix.** Those revisions count only in the history in which they were noted. After a restore the record of defaults is read again.

**Test.** `a_change_of_defaults_in_a_history_that_a_restore_has_replaced_expires_no_page` in `crates/gateway` failed without the fix. The script is `bugs/scripts/restore_before_new_defaults.py`.

**Cost.** None.

**Tried and failed.** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `a_page_expires_by_the_record_of_defaults_under_which_the_history_began`.
