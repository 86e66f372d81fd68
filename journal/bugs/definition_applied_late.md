# Informers kept the old form if kube-apiserver applied a CRD late

Status: fixed.

**Found by** a model tester of the cache in front of Kubernetes.

**How it showed.** After a restore of etcd, the cache listed the kind before kube-apiserver had gone back to the older CRD. Its informer never got the other form.

**Cause.** The cache waited a fixed second. When kube-apiserver later ended the watch, the new list replaced the state under the open watches.

**Fix.** A new list that shows any version otherwise than the held state ends the history with 410, and no watch resumes from before that moment. This holds for built-in kinds too.

kube-apiserver does not say which generation of a CRD it applies. So a client that got the old form after the change, and moves to another cache before its own has listed again, looks there like one that got the new form. That is [an open bug](resume_after_late_definition.md).

**Test.** `another_process_keeps_the_window_unless_it_shows_a_version_otherwise` in `crates/cache` failed with the fix taken out. The script is `bugs/scripts/definition_applied_late.py`.
It first waited for an informer at kube-apiserver to lose the default, and 4 of 16 runs gave no verdict. That informer can list before kube-apiserver has gone back, and then resumes at the same revision and keeps the old form.
The script now waits for kube-apiserver's lists, so it judges the cache in those runs too. It failed 4 of 4 times on 0.4.0.

**Cost.** Each new list is compared with the state. Records that both share with the mirror cost one comparison of pointers.

**Tried and failed.** Nothing.
