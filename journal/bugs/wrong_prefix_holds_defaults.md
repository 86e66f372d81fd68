# A cache with another cluster's prefix wrote its defaults there

Status: fixed. It was never released.

**Found by** a model reviewer, by reading.

**How it showed.** Two clusters shared an etcd, and a cache of one had the other's `--prefix`. It rightly passed every kind on. But with 150 ms to etcd, it first wrote a [holder's key](../new-defaults.md) under that prefix.
By the code, a slower check would also let it add its defaults to that cluster's record, and their removal makes all of that cluster's informers list again. That was not seen.

**Cause.** A kind took up its defaults beside the check of the prefix, and the two raced at each new trial.

**Fix.** It takes them up only after that check has passed.

**Test.** `TestGatewayRecordsNoDefaultsUnderAnotherClustersPrefix` in `compat/suite` failed without the fix. Without the delay it passed. There is no script.

**Cost.** The first kind after a start is served about one round trip to the store later, or three more if its defaults are new. That was not timed.
