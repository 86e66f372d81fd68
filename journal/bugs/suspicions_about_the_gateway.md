# Suspected wrong answers and leaks in front of kube-apiserver

Status: fixed.

**Found by** models that read the code. None of these had a script.

| Suspicion | Outcome | Test, which failed without the fix |
| --- | --- | --- |
| New user, UID and extra headers pass as group headers do | True. [One fix](new_group_header_is_not_removed.md) covers all four | The test there uses user headers |
| A front proxy is believed in a header that kube-apiserver has dropped | True, since the published list never shrinks. Of several headers for one purpose, the cache now believes those that a review shows to be read. It asks every 10 s, and when a kube-apiserver comes or goes | `a_front_proxy_names_no_group_in_a_header_that_kube_apiserver_has_dropped` |
| A 101 that nobody asked for gives the caller a tunnel | True of a scripted server; no real one was seen to send it. It now gives 502 | `a_request_that_asked_for_no_upgrade_gets_no_tunnel` |
| A new version stands in for the replaced one wrongly | True for a pod in JSON that is nested over 128 deep and sets only the twin of a selectable field. Its replaced version is now fetched. Otherwise the stand-in is never sent: both versions have equal labels and fields, so each watcher selects both or neither | `a_replaced_pod_is_fetched_if_kube_apiserver_fills_a_selectable_field_from_another` |
| With its copy 2 to 3 s old, the cache skips its check of CRDs | True by the code, and not reproduced. [The check now uses a copy of any age](bookmark_past_new_definition.md), and the history itself stops at the write | `a_copy_that_lags_is_still_checked_for_a_change_that_no_survey_has_seen` |
| Some changes of defaults and conversions are missed | A running cache now [compares each new list with its state](definition_applied_late.md), whatever the cause. One that restarts together with kube-apiserver has nothing to compare, and sees only another release, gate or CRD. For a conversion webhook, which leaves no sign, it [resumes only where kube-apiserver would](upgraded_webhook_is_missed.md) | `another_process_keeps_the_window_unless_it_shows_a_version_otherwise` |

One more default depends on a flag, and [was missed too](new_ip_families_are_missed.md).

The raw URLs that the gateway refuses break no promise. [The manual](../../docs/kubernetes-operations.md#what-a-client-can-tell) lists them as a difference, and they get an error and no wrong answer.

An extra key with a space also reached kube-apiserver with `+`, and the audit log ignored `X-Real-Ip`. Both are mended.

**Cost.** With several published headers for one purpose, one connection and one review for each of them every 10 s.
