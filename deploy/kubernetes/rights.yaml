# What a cache itself may do at kube-apiserver, as the user "tidemark". See docs/kubernetes.md.
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: tidemark
rules:
  # To compare each kind with its own copy, which it already has from etcd.
  - apiGroups: ["*"]
    resources: ["*"]
    verbs: [get, list]
  - apiGroups: [authentication.k8s.io]
    resources: [tokenreviews]
    verbs: [create]
  - apiGroups: [authorization.k8s.io]
    resources: [subjectaccessreviews]
    verbs: [create]
  # To tell a restart of kube-apiserver from a new connection.
  - nonResourceURLs: [/metrics/slis]
    verbs: [get]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: tidemark
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: tidemark}
subjects:
  - {apiGroup: rbac.authorization.k8s.io, kind: User, name: tidemark}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: tidemark
  namespace: kube-system
rules:
  # The record of which kinds have been compared.
  - apiGroups: [""]
    resources: [configmaps]
    resourceNames: [tidemark-compared-kinds]
    verbs: [patch]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: tidemark
  namespace: kube-system
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: tidemark}
subjects:
  - {apiGroup: rbac.authorization.k8s.io, kind: User, name: tidemark}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: tidemark-compared-kinds
  namespace: kube-system
---
# Reviews and health checks stand in the way of other callers' requests, so they get the seats of
# the control plane's own components.
apiVersion: flowcontrol.apiserver.k8s.io/v1
kind: FlowSchema
metadata:
  name: tidemark
spec:
  matchingPrecedence: 800
  priorityLevelConfiguration: {name: workload-high}
  rules:
    - subjects:
        - {kind: User, user: {name: tidemark}}
      resourceRules:
        - {apiGroups: ["*"], resources: ["*"], verbs: ["*"], clusterScope: true, namespaces: ["*"]}
      nonResourceRules:
        - {nonResourceURLs: ["*"], verbs: ["*"]}
