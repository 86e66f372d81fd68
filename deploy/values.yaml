# Where you have pushed the image of deploy/Containerfile. It is required.
image: ""
replicas: 3
resources:
  requests: {cpu: 500m, memory: 1Gi}
# More flags for `tidemark cache`, such as --keep-reviews=5s.
flags: []
# Set it in a cluster whose pods have only IPv6 addresses.
ipv6: false
# It is merged into the pods' spec, for tolerations, a node selector or image pull secrets.
podSpec: {}
# Whether the label tidemark/cache=true points a pod at the caches. Before Kubernetes 1.36 it is left out.
label: true

# The CA that the caches' certificates come from. The chart makes one that lasts ten years, and keeps it.
# `helm template` and Argo CD cannot see it and would replace it, so with those name a Secret of your own,
# with ca.crt and ca.key, and give the certificate here too.
authority:
  secret: ""
  certificate: ""

prometheus:
  # The service account that may read the caches' metrics, such as {namespace: monitoring, name: prometheus}.
  serviceAccount: {}
  # Labels for the ServiceMonitor and the PrometheusRule, which are made if the Prometheus operator is installed.
  labels: {}
