# Another, frozen kube-apiserver silenced a custom kind for 14 s

Status: fixed.

**Found by** a model tester of the first fixes.

**How it showed.** One of two kube-apiservers froze, and a CRD got an annotation. The kind's watchers heard nothing for 14 s, though the healthy one showed it.

**Cause.** The history [waits for a survey](bookmark_past_new_definition.md) after any write to its CRD, and the survey's request stayed at the frozen server until its connection broke.

**Fix.** The cache's own requests move on as soon as their server fails its check while another is ready.

**Test.** `kinds::a_survey_leaves_a_server_that_has_frozen_under_it` in `crates/gateway` failed without the fix. The script is `bugs/scripts/frozen_apiserver_holds_custom_kind.py`.

**Cost.** Those watchers still wait for that check, about 3 s.

**Tried and failed.** Nothing.
