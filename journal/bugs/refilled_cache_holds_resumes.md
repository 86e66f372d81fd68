# After starting over in front of etcd, a cache held resumes for a minute

Status: fixed.

**Found by** [the independent check](../earlier-checks.md#the-same-check-after-packed-records-fair-shares-and-shedding). No release has it.

**How it showed.** A cache in front of kube-apiserver was paused during a restore of etcd with a bump. For the next minute it held every resume from the replaced history for 10 s, and then answered 429 instead of 410.
An informer that kept coming back to it did not list again, and stayed stale. No answer was wrong.

**Cause.** A cache reads etcd's past an eighth further back than it is asked to, measured from the probe with which it began. After starting over, its window begins where the copy *ends*. If eight or more
revisions were written during the copy, that eighth was negative, and moved the goal into the window. So nothing was fetched, and the readers waited until the window's first trim.
In front of kube-apiserver, one look into the past serves all of a kind's resumes, so those that needed only a 410 waited too.

**Fix.** The margin is never negative.

**Test.** `TestAResumeOnEtcdIsServedFromJustBeforeACopyThatWasMadeUnderWrites` in `compat/suite` failed without the fix. It needs no kube-apiserver and no restore. There is no script.

**Wrong guesses.** The held revisions were taken for early ones of the new history. They were the last of the old one, and differ from those in one digit of sixteen. The matcher and `look_back` were suspected, and are not at fault.
