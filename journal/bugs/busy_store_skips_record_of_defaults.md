# A busy etcd made a cache skip the record of defaults

Status: fixed.

**Found by** a model that reviewed the design.

**How it showed.** kube-apiserver and its cache restarted with another feature gate, while etcd answered the calls for the record with "too many requests". An informer resumed from memory, got no 410, and kept the old defaults.

**Cause.** There were two. A refusal counted as lasting by its code alone, but a full store shares its code with "too many requests", and a read-only one with "not capable" and "not leader". And after a lasting refusal the cache served without the record.

**Fix.** Only errors that are known to last count as a refusal. And none is answered by serving: a kind whose defaults are not in the record is passed on, with an alert. So the error now only chooses between waiting and passing on.

**Test.** `TestGatewayResumesNothingWhileEtcdIsTooBusyForTheRecordOfDefaults` in `compat/suite` fails with 0.5.0. `refused_write.rs` in `crates/cache` tests the codes.

**Cost.** A cache's user in etcd needs the right to write the record.

**Tried and failed.** Nothing.
