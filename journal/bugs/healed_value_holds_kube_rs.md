# After a damaged value was mended, kube-rs stayed stale for minutes

Status: fixed.

**Found by** a model tester of stock clients.

**How it showed.** A pod was junk for one second. kube-rs then got nothing new for 98 s at a full cache, and for 691 s at an edge.

**Cause.** Each resume met the bad version and got 500. kube-rs lists again only after a 410, so it repeated that resume until the revision was too old.

**Fix.** A watch that fails at an unreadable value looks through its remaining events. If the key has since been mended or deleted, the error is a 410 with the same message.

**Test.** `a_resume_that_meets_a_value_which_has_healed_is_told_to_list_again` in `crates/tidemark/tests/cluster/http_api/bad_values.rs` failed without the fix.
Three older tests demanded 500 after the key had healed, and now demand 410. The simulation took the new answer for a needless "too old".
It now takes a 410 that names a key only from a watch. That key must have had a bad value which concerns the reader, and a write that was sent before the 410 arrived must have mended or deleted it.
With `has_healed` planted to say yes for every unreadable value, 79 of the 100 seeds with bad values fail. None did while the judge asked only that the key heals at some time.
The script is `bugs/scripts/healed_value_holds_kube_rs.py`.

**Cost.** One pass over the failing watch's unread events, without a break. It was not measured.

**Tried and failed.** Looking the key up in the latest state. An edge's window has none, so the edge still answered 500.
