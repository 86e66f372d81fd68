apiVersion: v1
kind: ServiceAccount
metadata: {name: tidemark, namespace: tidemark}
---
# The cache forwards the reads of any other resource. Bind another role to have it serve custom ones.
# It needs no permission for reviews, which it makes with each caller's own token.
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: tidemark-cache}
rules:
  - apiGroups: [""]
    resources:
      - configmaps
      - endpoints
      - limitranges
      - namespaces
      - nodes
      - persistentvolumeclaims
      - persistentvolumes
      - pods
      - replicationcontrollers
      - resourcequotas
      - serviceaccounts
      - services
    verbs: [list, watch]
  - apiGroups: [apps, autoscaling, batch, coordination.k8s.io, discovery.k8s.io, networking.k8s.io, node.k8s.io, policy, resource.k8s.io, scheduling.k8s.io, storage.k8s.io]
    resources: ["*"]
    verbs: [list, watch]
  # To find custom resources and aggregated groups, and to obey your FlowSchemas.
  - apiGroups: [apiextensions.k8s.io, apiregistration.k8s.io, flowcontrol.apiserver.k8s.io]
    resources: ["*"]
    verbs: [list, watch]
  # To check that the kube-apiserver which has reviewed a read still reaches etcd.
  - {apiGroups: [apiregistration.k8s.io], resources: [apiservices], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: tidemark-cache}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: tidemark-cache}
subjects:
  - {kind: ServiceAccount, name: tidemark, namespace: tidemark}
---
# Every reader waits for the cache's own requests, so those must not queue behind the readers' reviews.
apiVersion: flowcontrol.apiserver.k8s.io/v1
kind: FlowSchema
metadata: {name: tidemark-cache}
spec:
  matchingPrecedence: 1000
  priorityLevelConfiguration: {name: workload-high}
  rules:
    - subjects:
        - {kind: ServiceAccount, serviceAccount: {name: tidemark, namespace: tidemark}}
      resourceRules:
        - {apiGroups: ["*"], resources: ["*"], verbs: ["*"], clusterScope: true, namespaces: ["*"]}
      nonResourceRules:
        - {nonResourceURLs: ["*"], verbs: ["*"]}
---
# Each health check and each new connection asks for /version or /api. If other callers' load could hold it up,
# the cache would take a busy kube-apiserver for a dead one. Likewise, a custom resource's events wait
# for a list of its CRD and of its APIService, and reviews for a get of an APIService.
apiVersion: flowcontrol.apiserver.k8s.io/v1
kind: FlowSchema
metadata: {name: tidemark-cache-version}
spec:
  matchingPrecedence: 999
  priorityLevelConfiguration: {name: exempt}
  rules:
    - subjects:
        - {kind: ServiceAccount, serviceAccount: {name: tidemark, namespace: tidemark}}
      resourceRules:
        - {apiGroups: [apiextensions.k8s.io, apiregistration.k8s.io], resources: ["*"], verbs: [get, list], clusterScope: true}
      nonResourceRules:
        - {nonResourceURLs: [/version, /api], verbs: [get]}
