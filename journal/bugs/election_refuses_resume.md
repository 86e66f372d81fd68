# An election of etcd made a cache refuse resumes

Status: fixed.

**How it showed.** etcd's leader died while a cache was checking a new connection for a restore. After the election, resumes got 429 "yet to check whether etcd was restored" for another second. Some stock informers give up at a 429.

**Cause.** etcd fails the reads that an election overtakes. The cache tried again only at its next regular reading, and refused meanwhile.

**Fix.** It tries again after 50 ms. Whatever names a revision waits for that check for up to 3 s, on both ports and before it is passed on to kube-apiserver.

**Test.** `TestAResumeWaitsOutAnElectionThatFailsTheCheckForRestores` kills a real etcd's leader at that moment. `restored_etcd::a_request_from_a_revision_waits_for_the_check_of_a_new_connection` covers both ports.
