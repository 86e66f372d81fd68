# JSON kept the spelling of a release that had been taken back

Status: fixed.

**Found by** a model tester of 0.8.0 in front of kube-apiserver.

**How it showed.** Deployments were first read while a 1.34 ran beside the 1.33 at which the cache followed them. After the 1.34 had gone, JSON from memory still lacked `creationTimestamp: null`, which the only kube-apiserver sent.

**Cause.** A history took its JSON from the newest ready release, and not from the build that it showed.

**Fix.** That is now only the first guess, since a history is set up before its server has named its build. If the build turns out to be of another release, the kind starts again before anything is served, and then knows it.

**Cost.** While releases differ, a kind's first read can take one more round of requests.

**Test.** `a_kind_has_the_json_of_the_release_that_shows_it_and_not_of_the_newest`, and `bugs/scripts/withdrawn_release_keeps_its_json.py`.
