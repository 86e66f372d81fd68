# What a cache itself may do at kube-apiserver, as the user "tidemark". See docs/kubernetes.md.
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: tidemark
rules:
  # To serve each object as kube-apiserver does. The cache already has all of them from etcd.
  - apiGroups: ["*"]
    resources: ["*"]
    verbs: [get, list, watch]
  # To check --authorization-mode against a kube-apiserver that hides its flags.
  - apiGroups: [authorization.k8s.io]
    resources: [subjectaccessreviews]
    verbs: [create]
  # To tell a restart of kube-apiserver from a new connection.
  - nonResourceURLs: [/metrics/slis]
    verbs: [get]
  # To see its feature gates, which decide its defaults, and its authorizers.
  - nonResourceURLs: [/metrics, /flagz]
    verbs: [get]
  # To see that it has heard of a change to a CRD. Kubernetes grants this to every user by default.
  - nonResourceURLs: [/openapi/v3/*]
    verbs: [get]
  # To verify the tokens of service accounts without a review. These are public keys.
  - nonResourceURLs: [/openid/v1/jwks]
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
# Its only write. If events have an etcd of their own, this event makes a revision there that watches
# can resume from, after many have expired at once.
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: tidemark, namespace: kube-system}
rules:
  - apiGroups: [""]
    resources: [events]
    resourceNames: [tidemark-resume-point]
    verbs: [create, update]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: tidemark, namespace: kube-system}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: tidemark}
subjects:
  - {apiGroup: rbac.authorization.k8s.io, kind: User, name: tidemark}
---
# Every reader waits for the cache's own lists, so no other caller may take their seats. Half of
# them are lent out while they are idle.
apiVersion: flowcontrol.apiserver.k8s.io/v1
kind: PriorityLevelConfiguration
metadata:
  name: tidemark
spec:
  type: Limited
  limited:
    nominalConcurrencyShares: 40
    lendablePercent: 50
    limitResponse:
      type: Queue
      queuing: {queues: 1, handSize: 1, queueLengthLimit: 1000}
---
apiVersion: flowcontrol.apiserver.k8s.io/v1
kind: FlowSchema
metadata:
  name: tidemark
spec:
  matchingPrecedence: 800
  priorityLevelConfiguration: {name: tidemark}
  rules:
    - subjects:
        - {kind: User, user: {name: tidemark}}
      resourceRules:
        - {apiGroups: ["*"], resources: ["*"], verbs: ["*"], clusterScope: true, namespaces: ["*"]}
      nonResourceRules:
        - {nonResourceURLs: ["*"], verbs: ["*"]}
---
# Each new connection starts with these small requests. If other callers' load could hold them up,
# the cache would take a busy kube-apiserver for a dead one.
apiVersion: flowcontrol.apiserver.k8s.io/v1
kind: FlowSchema
metadata:
  name: tidemark-connections
spec:
  matchingPrecedence: 799
  priorityLevelConfiguration: {name: exempt}
  rules:
    - subjects:
        - {kind: User, user: {name: tidemark}}
      resourceRules:
        - {apiGroups: [""], resources: [configmaps], verbs: [get], namespaces: [kube-system]}
      nonResourceRules:
        - {nonResourceURLs: [/metrics/slis, /version, /api, /flagz, /openid/v1/jwks], verbs: [get]}
    - subjects:
        - {kind: User, user: {name: "tidemark:front-proxy-check"}}
      resourceRules:
        - {apiGroups: [authentication.k8s.io], resources: [selfsubjectreviews], verbs: [create], clusterScope: true}
      nonResourceRules:
        - {nonResourceURLs: [/tidemark/front-proxy-check], verbs: [get]}
