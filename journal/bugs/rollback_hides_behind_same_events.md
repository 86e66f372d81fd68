# An older disk hides behind the same 64 events

Status: fixed.

**Found by** a model tester who reproduced the known faults.

**How it showed.** Both histories ended with the same manifest. The cache kept a lost pod for good, in front of our store and of etcd.

**Cause.** Only the last 64 events were compared.

**Fix.** A server process that no trusted one vouches for has to show every key and value of the cache's state. [The argument](../trust.md).

**Test.** `continuity::one_other_value_behind_the_same_events_is_another_history`.

**Cost.** After a restart of all members, or the loss of all connections to etcd, each cache reads all its keys and values once, and consistent reads wait for that.

**Tried and failed.** Nothing.
