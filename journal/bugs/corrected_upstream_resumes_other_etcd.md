# After a mistyped --upstream is corrected, a list from the other etcd is resumed

Status: open.

**Found by** a model tester of [the new rule for acceptances](../acceptances.md). 0.8.0 has it too.

**How it showed.** A cache served a list from the wrong etcd. Its `--upstream` was corrected, and the client resumed from that list with no error.

**Cause.** While its witness is of another etcd, the cache leaves the file alone, and so records nothing of what it serves.

**A way, not tried.** It could serve no lists in that state, or add the highest revision that it has served to the witness, and refuse up to there.

**Test.** `bugs/scripts/corrected_upstream_resumes_other_etcd.py`, which is expected to fail.
