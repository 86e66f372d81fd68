# A witness in the default directory misses an emptied etcd

Status: fixed.

**Found by** a model tester of 0.8.0.

**How it showed.** etcd started with an empty disk while the cache was down. A client resumed, and kept its old pods.

**Cause.** Such a witness was dropped on purpose, so that it would not condemn the next test's etcd on that port.

**Fix.** The same as for [another token](refounded_etcd_drops_witness.md).

**Cost.** Whoever starts one new etcd after another behind one `--listen` address has to delete the witness in between, or give `--stateless`.

**Test.** `a_witness_of_another_etcd_stops_only_its_own_cache_and_outlasts_the_mistake`, `TestEveryStateDirectoryRemembersAnEtcdThatWasEmptied`, and `bugs/scripts/default_witness_misses_emptied_etcd.py`.
