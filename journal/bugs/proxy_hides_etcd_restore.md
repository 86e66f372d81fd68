# An HTTP/2 proxy hides a restore of etcd

Status: fixed.

**Found by** a model tester who reproduced the known faults.

**How it showed.** Behind HAProxy in `mode http`, a running cache mixed the histories from before and after a restore.

**Cause.** A connection was trusted for its whole life, and the proxy kept it open. The proxy's 503 was taken for etcd's own refusal.

**Fix.** Each connection to etcd holds a watch, which a proxy has to end with its server. Tidemark's servers name their process in each answer. A status that tonic makes up, for an HTTP error, missing trailers or a cut message, counts as a broken connection. [The argument](../trust.md).

**Test.** `continuity::one_other_value_behind_the_same_events_is_another_history`. Its second half runs behind an HTTP/2 proxy.

**Cost.** Each cache holds one idle watch on each member of etcd.

**Tried and failed.** Nothing.
