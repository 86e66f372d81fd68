# A reset during the copy is taken for a restore

Status: open.

On a busy machine, a cache whose connection to etcd is reset while it starts can now and then answer 410 to a recent resume.

**Found by** a model tester who checked a record of requests.

**How it showed.** In front of etcd, one reset of its connections made a starting cache refuse a resume from two revisions back.

**Cause.** With no event and no state to compare, the verdict was "cannot tell", and in front of etcd that meant "restored".

**Fix.** Such a cache drops what it has copied and begins the copy again, in the same era. It then knows as much as one that has just started. [The argument](../trust.md).

**Test.** `continuity::a_cache_that_loses_etcd_while_it_copies_assumes_no_restore`.

**Cost.** A cache that loses every member of our store during its copy now copies again too.

**Tried and failed.** The script failed once on a release build and a busy machine: the resume got 410, although the cache had not taken the reset for a restore and served the later page. Two more runs of that build passed. The cause is not known. The script's window is 10 s, which a slow fill may outlast.
