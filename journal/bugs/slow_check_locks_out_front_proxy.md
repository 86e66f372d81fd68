# A slow check of the cache's proxy certificate locked out a front proxy

Status: fixed.

**Found by** a model tester who attacked the fix that had brought it. No release has it.

**How it showed.** An authorization webhook was down, or a priority level was full. kube-apiserver served a front proxy's callers, and the cache gave them 429.

**Cause.** [The check every 10 s](withdrawn_front_proxy_is_believed.md) counted any outcome but the expected refusal as a withdrawal.

**Fix.** The connection was confirmed when it was dialled. Only a 401, or a refusal that names another user, now withdraws that.

**Test.** `processes::a_front_proxy_is_still_believed_while_the_check_of_the_caches_own_gets_no_answer` in `crates/gateway` failed without the fix. The script is `bugs/scripts/slow_check_locks_out_front_proxy.py`.

**Cost.** None known.

**Tried and failed.** Nothing.
