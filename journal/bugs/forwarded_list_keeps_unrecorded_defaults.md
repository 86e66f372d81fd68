# An informer keeps the defaults of a kube-apiserver that only forwarded reads have reached

Status: fixed.

**Found by** a model tester of [the exemptions](../upgrade-exemptions.md).

**How it showed.** A cache named two kube-apiservers, and one got a gate that gives stateful sets a new default. An informer's list was forwarded there. After the gate was taken back, the informer got no 410, and kept a form that no server showed.
0.7.0 did the same. It relisted by luck if a third build followed, which the exemptions had made it stop doing.

**Cause.** Defaults entered the record only when a kind was followed with them, but lists were forwarded to every ready kube-apiserver. So that build's end was no removal.

**Fix.** A list or watch is forwarded to a build of the record, while one is ready. A starting cache holds such a read for up to 3 s to find out which those are. If another answers all the same, the cache holds its defaults for as long as it stays ready.
Holding those of every ready process would be simpler. But then each restart of a canary that nobody has read from would make the fleet relist.

**What was left.** The other build was recorded only after its answer, which took [another fix](unnamed_build_answers_forwarded_list.md).

**Test.** `TestGatewayForwardsListsToTheRecordedBuildWhileOneIsReady`, `TestGatewayRecordsEveryBuildThatHasAnsweredAForwardedList` and `bugs/scripts/forwarded_list_keeps_unrecorded_defaults.py`.
