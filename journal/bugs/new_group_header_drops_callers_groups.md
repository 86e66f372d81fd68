# New group header drops callers groups

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** Every caller with a certificate loses its groups at the cache, so an administrator gets 403. The cache is ready, and a restart does not help. It takes an operator's step: kube-apiserver gets another name in `--requestheader-group-headers`, in place of `X-Remote-Group`.

**Cause.** kube-apiserver never takes a name off the list that it publishes. The cache wrote the first name, and checked only the user's header.

**Fix.** Each connection of the front proxy begins with a review that marks all published headers for groups and extras, and then uses one that was read. If that shows no group, the connection is not used, and the cache says why. If it gets no answer, all names are written, as they always are for the user and the UID. When the published list changes, the connections are dialled anew.

**Test.** `groups_go_in_a_published_header_that_kube_apiserver_still_reads` in `crates/gateway`, and `bugs/scripts/new_group_header_drops_callers_groups.py`.

**Cost.** One review for each such connection, which waits 0.5 s at most. Without its answer, a kube-apiserver that reads two group headers sees each group twice.
