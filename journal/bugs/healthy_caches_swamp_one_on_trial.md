# Healthy caches swamped a slow one with their clients

Status: fixed.

**Found by** [a run between machines](../ultra.md).

**How it showed.** Eleven healthy edges moved 1,800 connections at once, for a slow edge whose share was about 130. That phase lost 10,310 watches.

**Cause.** A sick cache that has given its clients away is quick. Each cache that was slightly late took it for a better place, and sent it all that it had beyond its own share.

**Fix.** The peers [share one budget](../pacing-moves.md), which goes by what the cache lacks. They hurry only if no other cache has its full weight.

**Test.** `equally_late_caches_send_one_on_trial_only_what_it_asks_for`.
