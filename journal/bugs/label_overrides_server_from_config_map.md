# Label overrides server from config map

Status: fixed.

**Found by** a model tester of the files in `deploy/`.

**How it showed.** The policy adds the caches' address to `env`, which wins over `envFrom`, so the container talks to another server than the one that it names. It takes an operator's documented step (the label, on a container that takes KUBERNETES_SERVICE_HOST by `envFrom`).

**Cause,** with the lines of e512f444. deploy/kubernetes/label.yaml:56 and :61 look only at `env`.

**The same mistake elsewhere.** The same test spares a container with any other `KUBERNETES_SERVICE_*` variable, such as `_ACCOUNT` (seen once).

**Fix.** A policy cannot read that config map. So it spares each container with `envFrom`, unless a prefix rules the variable out. In `env`, only
`KUBERNETES_SERVICE_HOST` and `_PORT` now count.

**Cost.** A container with `envFrom` stays at kube-apiserver until its owner sets the two variables. It is given the caches' CA.

**Test.** `TestManagedClusterSendsALabelledPodToTheCacheThatItsManifestsRun`, which was not run without the fix, and
`bugs/scripts/label_overrides_server_from_config_map.py`.
