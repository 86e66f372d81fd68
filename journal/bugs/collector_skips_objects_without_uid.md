# Collector skips objects without uid

Status: open.

**Found by** a model tester of the clients.

**How it showed.** Of three dependents that were put over etcd v3 with no uid, the garbage collector deleted one and left two. Nothing was deleted wrongly.

**Cause.** A value is served as it was written, and the collector keys its graph by uid, so it takes all objects with none for one.

**Considered.** No fix was built. Serving a uid that is derived from the key and its creation's revision would make old and new caches give different objects at one revision, move those objects between shards with no event, and change each uid in an export and import. Refusing such values would break the programs that write them as the manual allows. Write the object over HTTP or with `tidemark put`, which give it a uid, or put one into the value.
