# An informer keeps a canary's defaults if its list is forwarded just after that build has left the record

Status: fixed.

**Found by** a model tester of [the fix for forwarded lists](forwarded_list_keeps_unrecorded_defaults.md).

**How it showed.** A canary's build left the record, and informers got 410. Five of eight listed again at the canary, and kept its form with no 410 once it was taken back.
A cache that named only the canary, and followed no kind, never recorded it at all.

**Cause.** Whether a server's build was recorded was looked up once a second, and informers list at the very moment of a removal. With one server it was not looked up.

**Fix.** After any forwarded list or watch, the cache proves its copy of the record fresh, and holds that server's defaults unless they are in it. If they are, any removal comes after the answer, and expires it.

**Test.** `crates/gateway/tests/gateway/forwarded_lists.rs` and `bugs/scripts/relist_after_removal_keeps_canarys_defaults.py`.
