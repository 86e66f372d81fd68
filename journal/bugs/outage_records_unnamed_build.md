# An outage of etcd can make informers relist although kube-apiserver's build never changed

Status: open.

**Found by** a model tester of [the rule for forwarded lists](unnamed_build_answers_forwarded_list.md).

**How it shows.** While etcd is down, a cache starts and forwards a list. That kube-apiserver is killed before it has named its gates, and returns with the same build. Resumes then get 410, at other caches too.

**Cause.** Without etcd, 1.34 takes 20 s to name its gates, and the list does not wait. The cache cannot know which build answered, so it records one without a name, whose removal ends older watches.

**Why it stays.** The other ways are to guess, or to refuse lists that kube-apiserver serves. Its own restart makes its informers relist too.

**Test.** `bugs/scripts/outage_records_unnamed_build.py`, which is expected to fail.
