# Stalled anonymous uploads held up every other anonymous request

Status: fixed.

**Found by** a model tester of the known issues.

**How it showed.** Beside 1,100 stalled uploads, an anonymous `/version` had no answer in 30 s.

**Cause.** All unauthenticated requests shared 1,024 turns, which a client could keep by not sending its body. The wait for one had no end.

**Fix.** Requests without a body have turns of their own, which no client can prolong. A request that gets no turn in 3 s gets 429.

**Test.** `passing::strangers_who_never_finish_their_requests_hold_up_neither_a_good_token_nor_a_read` in `crates/gateway` failed without the fix. The script is `bugs/scripts/unfinished_requests_hold_up_strangers.py`.

**Cost.** Up to 1,024 more connections to each kube-apiserver. Other anonymous uploads get 429 for as long as the stalled ones last.

**Tried and failed.** Nothing.
