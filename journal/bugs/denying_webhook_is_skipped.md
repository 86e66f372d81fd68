# A user whom a webhook denies read secrets at the cache

Status: fixed.

**Found by** a model tester of the known issues.

**How it showed.** In two ways: with `--authorization-mode` before a kube-apiserver that hides its flags, and with no flag once a balancer had turned to a kube-apiserver with a webhook.

**Cause.** The flag was believed without a check, even for a process that had not been asked yet. Flags were kept for each URL and read again on the same connection, and reviews stayed on old connections too.

**Fix.** Findings belong to a process, and hold while the connection that brought them is open. Each address is dialled every 2 s, and the cache applies only what all known processes prove. When the set of processes behind an address changes, callers' connections are dialled anew.

With hidden flags, the cache makes a request that must be refused and then reads `/metrics` on the same connection. A refused request has been put to every authorizer up to the first that denies, so any webhook has left `apiserver_authorization_webhook_*`. `--authorization-config` leaves `apiserver_authorization_config_controller_*`. The flag counts only if neither is there, and only for authorizers that have made a decision. A review of a made-up node gives the Node authorizer one. [An earlier entry](../local-rules.md) had dismissed the metrics because a webhook shows only once it has been asked.

**Test.** `processes::reviews_follow_a_balancer_that_turns_to_another_process` and `declared_authorizers_are_refused_unless_the_metrics_show_them_and_no_webhook` in `crates/gateway` failed without the fix. The script is `bugs/scripts/denying_webhook_is_skipped.py`.

**Cost.** One page of metrics for each process that hides its flags. While no kube-apiserver runs, the flag no longer lets reads be answered. It is also refused beside a webhook that comes after RBAC, since the metrics do not show the order.

**Tried and failed.** Nothing.
