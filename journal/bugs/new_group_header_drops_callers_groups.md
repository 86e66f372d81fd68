# New group header drops callers groups

Status: open.

**Found by** a model tester of other testers' leads.

**How it showed.** Every caller with a certificate loses its groups at the cache, so an administrator gets 403. The cache is ready, and a restart does not help. It takes an operator's step: kube-apiserver gets another name in `--requestheader-group-headers`, in place of `X-Remote-Group`.

**Cause,** with the lines of e512f444. kube-apiserver never takes a name off the published list. crates/gateway/src/apiservers/front_proxy.rs:156 and :189 write the first name, by preference an `x-remote-` one, and `confirm` (:96) checks only the user's header.

**The same mistake elsewhere.** By reading, the uid and extra headers, which would be dropped silently.

**Fix.** None has been tried.

**Test.** `bugs/scripts/new_group_header_drops_callers_groups.py`, which is expected to fail.
