# With only the API, a resume from just before a kind's first change got 410

Status: fixed.

**Found by** a model tester. 0.7.0 serves that resume.

**How it showed.** A CRD was created, and its first object came in the very next revision after kube-apiserver's watch cache began. A cache that did not follow the kind yet gave 410 to resumes from the list and from that object. kube-apiserver serves both.

**Cause.** It was the price of [another fix](watch_cache_forgets_half_a_revision.md). `open_replay` in `crates/gateway/src/kinds/reflector/replay.rs` trusted no revision at the very start of kube-apiserver's window, which may hold only part of it.

It also made `TestManagedClusterListsBesideItsWatch` fail now and then ("a failed probe after a CRD's change expires no later list"), whenever no other subtest wrote just then. With 32 subtests at once it ends last, and failed so in six of eight runs.

**Fix.** A watch cache forgets nothing until it holds 100 changes, and never holds fewer afterwards. So the replay reads ahead, and if a bookmark comes after fewer than 100, it has all of that revision.
That number is a constant of kube-apiserver's, read in 1.37. [The other script](watch_cache_forgets_half_a_revision.md) would notice a smaller one.

**What is left.** Such a resume still gets 410 if the kind has had 100 changes since, for nothing then tells the two cases apart.

**Test.** `bugs/scripts/first_change_expires_resume.py`, in CI, which fails without the fix.
