# Behind a proxy that deals calls out, a cache confirmed a stray member's write

Status: fixed.

**Found by** a model tester of the fixes for proxies. 0.4.0 has it too.

**How it showed.** HAProxy in `mode http` dealt calls out in turn to three members, and one came back as a store of its own. In 4 of 7 runs a cache changed to the stray's history, and confirmed a put that the cluster lacked.

**Cause.** The list of members is a call of its own. The proxy gave it to the stray while a healthy member answered the probe. The cache believed both, and the stray then held one seat of one.

**Fix.** A list carries the identity of the server that gave it. A probe counts for nothing, as an answer or as a vote, if the list has another identity, and the next probe reads the list again.

**Test.** `balancers::a_strays_list_of_members_is_not_believed_with_another_members_answer` failed without the fix. The script is `bugs/scripts/dealing_proxy_confirms_stray_member.py`.

**Cost.** While such a proxy leads to a stray, more probes have to be repeated.

**Tried and failed.** Nothing.
