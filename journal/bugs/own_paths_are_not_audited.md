# Some requests were neither audited nor counted as lost

Status: fixed.

**Found by** a model tester of certificates and guards.

**How it showed.** `/metrics` and `/tidemark/status` left no event. After a full disk, the next event was glued to half a line.

**Cause.** Those paths went round the gateway's entry, and a write did not look at what the last one had left.

**Fix.** The gateway guards and audits both paths in one function. A write starts with a line break if the file does not end in one.

**Test.** `audit::the_metrics_are_audited_on_a_line_of_their_own_after_a_torn_one` in `crates/gateway` failed without the fix. The script is `bugs/scripts/own_paths_are_not_audited.py`.

**Cost.** One event for each scrape.

**Tried and failed.** Nothing.
