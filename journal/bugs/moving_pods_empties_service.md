# Moving the pods left the `kubernetes` Service with no endpoint

Status: fixed.

**Found by** a model tester.

**How it showed.** The manual gave every kube-apiserver `--endpoint-reconciler-type=none`, and then applied `service.yaml`. From the last kube-apiserver's stop until then, the Service had no endpoint: 15 s in the script.

**Cause.** Each kube-apiserver takes its address out as it stops, and with the flag none puts it back. Applying the file first did not help, since the balancer's slice had the name that the reconciler owns.

**Fix.** The balancer's slice is `kubernetes-balancer`, and the manual applies the file before the flag and again after it. The slice `kubernetes` now holds the kube-apiservers for monitors, so the second apply also replaces any address that a killed kube-apiserver left there.

**Test.** `bugs/scripts/moving_pods_empties_service.py`, and `TestPrometheusStillFindsTheAPIServersOnceTheServiceLeadsToTheCaches` for the slices' names. No kube-proxy was run.
