# A watch resumed across a CRD that was deleted and made again

Status: fixed.

**Found by** a model tester of the cache in front of Kubernetes.

**How it showed.** The objects had outlived the CRD, and had a new default. The cache resumed in silence, where kube-apiserver gives 410.

**Cause.** A CRD in its first generation counted as never changed.

**Fix.** No watch resumes from before the revision at which the store created the definition. A running cache also counts another UID or a lower generation as a change.

**Test.** `TestGatewayRefusesAResumeAcrossACRDThatWasDeletedAndMadeAgain` in `compat/suite` failed on 0.4.0. The script is `bugs/scripts/recreated_definition_resumes.py`.

**Cost.** Nothing that was measured.

**Tried and failed.** Nothing.
