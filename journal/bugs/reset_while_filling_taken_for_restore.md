# A reset during the copy is taken for a restore

Status: fixed.

**Found by** a model tester who checked a record of requests.

**How it showed.** In front of etcd, one reset of its connections made a starting cache refuse a resume from two revisions back.

**Cause.** With no event and no state to compare, the verdict was "cannot tell", and in front of etcd that meant "restored".

**Fix.** Such a cache drops what it has copied and begins the copy again, in the same era. It then knows as much as one that has just started. [The argument](../trust.md).

**Test.** `continuity::a_cache_that_loses_etcd_while_it_copies_assumes_no_restore`.

**Cost.** A cache that loses every member of our store during its copy now copies again too.

**Tried and failed.** Nothing.
