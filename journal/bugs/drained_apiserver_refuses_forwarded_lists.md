# Draining a kube-apiserver behind a shared address made forwarded lists get 429 for a minute

Status: fixed.

**Found by** a model tester of [the rule for forwarded lists](unnamed_build_answers_forwarded_list.md), before any release had it.

**How it showed.** A balancer kept one kube-apiserver's connections, and gave it no new ones. The cache's connection for callers with certificates led there. Their forwarded lists got 429 for 58 s.

**Cause.** The cache could no longer reach that process to ask for its gates, and kept using the callers' connection.

**Fix.** After such a refusal, callers' requests dial anew. The search for the process also goes on if one of the cache's own connections is shed, which with `--goaway-chance` had cost some WebSockets a 429. That part has no test.

**Test.** `lists_leave_a_process_that_only_the_callers_connection_still_reaches`, and `bugs/scripts/drained_apiserver_refuses_forwarded_lists.py`.
