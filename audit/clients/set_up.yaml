# What the audit's clients need in front of kube-apiserver.
{apiVersion: v1, kind: Namespace, metadata: {name: bulk}}
---
{apiVersion: v1, kind: Namespace, metadata: {name: ns0}}
---
{apiVersion: v1, kind: Namespace, metadata: {name: ns1}}
---
{apiVersion: v1, kind: Namespace, metadata: {name: ns2}}
---
{apiVersion: v1, kind: Namespace, metadata: {name: ns3}}
---
{apiVersion: v1, kind: ServiceAccount, metadata: {name: agent, namespace: ns1}}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: pods}
rules: [{apiGroups: [""], resources: [pods], verbs: [get, list, watch, create]}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: controller}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: pods}
subjects: [{kind: User, name: controller}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: machines, namespace: ns2}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: pods}
subjects: [{kind: Group, name: machines}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: by-name, namespace: ns1}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: pods}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: by-group, namespace: ns1}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: pods}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: by-token, namespace: ns1}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: pods}
---
{apiVersion: v1, kind: ServiceAccount, metadata: {name: fleet, namespace: ns0}}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: fleet}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: pods}
subjects: [{kind: Group, name: fleet}, {kind: ServiceAccount, name: fleet, namespace: ns0}]
