# A new build of kube-apiserver makes every informer relist

Status: open.

**Found by** a model tester of 0.7.0.

**How it showed.** The same program was restarted with another `--version`, as after a provider's monthly patch. A resume at the running cache got 410 at once, though every object was as before.

**Cause.** The name of kube-apiserver's defaults includes its whole `gitVersion` (`name` in `crates/gateway/src/kinds/defaults.rs`). A new name raises the floor of every kind, and the objects are not compared.

**Test.** `bugs/scripts/patch_release_relists_fleet.py`, which is expected to fail.
