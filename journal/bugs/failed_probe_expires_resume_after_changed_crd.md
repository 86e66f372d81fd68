# With only the API, one failed probe after a CRD's change gives a later resume 410

Status: fixed. No release had it.

**Found by** `TestManagedClusterTrustsNoConnectionForAnother` ("the first read comes long after a CRD's change"), in 2 of 4 runs on 1.37 on a busy machine.

**How it showed.** A client listed seconds after a CRD's change, and got 410 at a cache where nobody had read the kind since.

**Cause.** The cache asked once, for at most 1 s, for the revision from which the new definition counts. If that failed, it took the revision of the first read.
A proxy that fails this probe brings about the same 410. Without one, 38 further runs did not, so it is not proven that the first two had this cause.

**Fix.** The cache asks until it has an answer, or until a read has waited for 1 s.

**A second way for that test to fail.** Its resume took 7.7 and 7.9 s, because 1.37 sent no bookmark until etcd's next write. At 10 s it would have got 429. It is now
forwarded then, which `a_resume_that_waits_in_vain_for_a_bookmark_is_left_to_kube_apiserver` tests.

**Cost.** Up to five probes a second for each changed kind, while they fail.

**Test.** `TestManagedClusterListsBesideItsWatch` ("a failed probe after a CRD's change expires no later list"), which fails without the fix.
