# A new build of kube-apiserver makes every informer relist

Status: fixed.

**Found by** a model tester of 0.7.0.

**How it showed.** The same program was restarted with another `--version`, as after a provider's monthly patch. A resume at the running cache got 410 at once, though every object was as before.

**Cause.** The name of kube-apiserver's defaults includes its whole `gitVersion` (`name` in `crates/gateway/src/kinds/defaults.rs`). A new name raises the floor of every kind, and the objects are not compared.

**Fix.** A kind is [exempt](../upgrade-exemptions.md) if the new build lists its objects in the same bytes as the old one showed them.

**Test.** `TestGatewayResumesOnlyTheKindsThatANewBuildShowsAsTheOldOneDid`, and `bugs/scripts/patch_release_relists_fleet.py`. A guess from the version would pass that script, but not its twin `new_gate_relists_only_its_kind.py`.
