# Forwarded resume keeps old defaults

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** A resume that memory answers with 410 is forwarded and served. Its next revision lies after the record's removal, so the informer returns to memory and keeps the old form for good. It takes an operator's documented step (other feature gates, or an upgrade), and one access review that takes over 2 s.

**Cause.** A forwarded resume was held to restores and prefixes, but not to the record of defaults or to the kind's definition.

**Fix.** Whatever it is forwarded for, a resume from before either gets 410, if its kind lies in the cache's etcd. A list that names such a revision as its lower bound is forwarded as a consistent one, so that it cannot bring the same revision back.

**Test.** `TestGatewayForwardsNoResumeFromBeforeOtherDefaultsEnded` in `compat/`, and `bugs/scripts/forwarded_resume_keeps_old_defaults.py`.

**Cost.** Forwarded watchers relist when those from memory do. A forwarded resume waits until a starting cache has read the record.

**Not covered.** A starting cache that cannot reach etcd at all still forwards the resume, as if the client had gone to kube-apiserver itself.
