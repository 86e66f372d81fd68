# The balancer kept a cache whose serving threads hung

Status: fixed.

**Found by** reading the code of [an earlier fix](balancer_cuts_overloaded_cache.md), whose cost it was.

**How it showed.** Never by itself. With the serving threads stopped as by a debugger, a watcher was still connected 15 s later. A kubelet would wait about 45 s, for its own ping.

**Cause.** Other threads answer the balancer's `HEAD /livez`, so that an overloaded cache is not cut.

**Fix.** They hold the answer back once the serving threads have made no progress at all for 4 s. Progress is that an empty task has run, or that tokio's count of any thread's busy time has risen. The task alone would call a long queue a hang. The count rises every 61 tasks, wherever the queue ends. A false alarm only delays an answer, and cuts nobody unless it lasts 2 s more.

A hung cache accepts no connection, so `haproxy.lua` no longer replaces an answered connection while another awaits its first answer.

**Cost.** One empty task for each question. A cache with a single serving thread still alive is not cut.

**Test.** `a_balancers_kept_check_is_not_answered_while_the_threads_that_serve_hang` and `threads_that_are_far_behind_make_progress_and_blocked_ones_make_none` in `net`, and `bugs/scripts/balancer_keeps_cache_with_hung_threads.py`.
