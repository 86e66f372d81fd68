# In front of kube-apiserver, a slow cache with a backlog never catches up, and its watchers hear nothing for minutes

Status: fixed.

**Found by** [a run of 20,000 nodes](../kubernetes-at-full-size.md), in which one cache had a quarter of its speed.

**How it showed.** That cache's history of pods stayed near one revision for two minutes, until 500,000 events were waiting and it started over. Meanwhile it took its full share of clients again.
Those that came got 410 elsewhere later. Some then waited for a past of 127,000 events that kube-apiserver had forgotten.

**Cause.** It is read from the code and the logs, with no profile, and 200 nodes on one machine did not reproduce it. Four times a second, the search for versions to fetch began again, and went through the whole backlog. Once that took longer than a tick, nothing else got done.

**Fix.** The search ends after 4,096 events. And a past of which over 51,200 versions would have to be fetched is refused. A cache's health still counts only its feed from etcd, and not how far a kind lags.

**Test.** `a_long_backlog_is_searched_only_at_its_front_and_still_worked_off`. The refusal has no test, and the run has not been repeated.

**What remains.** [A repeat](../kubernetes-at-full-size.md#a-repeat-after-the-fixes) still stalled for 70 s. That cause is not known, and has not shown on one machine.
