# Points each new pod that has the label tidemark/cache=true at the caches. It needs Kubernetes 1.36.
# The config map tidemark/tidemark gives their host, port and ca.crt. See docs/managed-kubernetes.md.
apiVersion: admissionregistration.k8s.io/v1
kind: MutatingAdmissionPolicy
metadata: {name: tidemark}
spec:
  failurePolicy: Ignore
  # For sidecars that a webhook adds later.
  reinvocationPolicy: IfNeeded
  paramKind: {apiVersion: v1, kind: ConfigMap}
  matchConstraints:
    objectSelector:
      matchLabels: {tidemark/cache: "true"}
    # The caches must never depend on themselves.
    namespaceSelector:
      matchExpressions:
        - {key: kubernetes.io/metadata.name, operator: NotIn, values: [tidemark]}
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], operations: [CREATE], resources: [pods]}
  matchConditions:
    - name: has-a-token
      expression: object.spec.?volumes.orValue([]).exists(v, v.name.startsWith("kube-api-access-"))
    - name: resolves-services
      expression: >
        object.spec.dnsPolicy == "ClusterFirstWithHostNet" ||
        object.spec.dnsPolicy == "ClusterFirst" && !object.spec.?hostNetwork.orValue(false)
  variables:
    - name: bundle
      expression: object.metadata.?annotations[?"tidemark/ca.crt"].orValue("")
    # The token's volume as kube-apiserver adds it, whose second source is ca.crt alone. A pod's own can differ.
    - name: volume
      expression: >
        object.spec.volumes.map(v, v.name.startsWith("kube-api-access-") && (
          v.?projected.?sources[?1].?configMap.?items.orValue([]).map(i, i.path) == ["ca.crt"] ||
          v.?projected.?sources[?1].?downwardAPI.?items.orValue([]).map(i, i.path) == ["ca.crt"])).indexOf(true)
  mutations:
    # A pod can mount only its own namespace's config maps, so the CAs travel in an annotation.
    # Each of the two bindings adds one.
    - patchType: ApplyConfiguration
      applyConfiguration:
        expression: >
          variables.bundle.contains(params.data["ca.crt"]) ? Object{} : Object{metadata: Object.metadata{
            annotations: {"tidemark/ca.crt": variables.bundle + params.data["ca.crt"] + "\n"}}}
    - patchType: JSONPatch
      jsonPatch:
        expression: >
          !has(params.data.host) || variables.volume < 0 ? [] : [JSONPatch{
            op: "replace",
            path: "/spec/volumes/" + string(variables.volume) + "/projected/sources/1",
            value: {"downwardAPI": {"items": [{
              "path": dyn("ca.crt"),
              "fieldRef": dyn({"apiVersion": "v1", "fieldPath": "metadata.annotations['tidemark/ca.crt']"})}]}}}]
    # A container that names a server of its own keeps it. A policy cannot see whether `envFrom` does, so it
    # spares those containers too, unless a prefix rules that out. One without that volume would not trust the caches.
    - patchType: ApplyConfiguration
      applyConfiguration:
        expression: >
          !has(params.data.host) || variables.volume < 0 ? Object{} : Object{spec: Object.spec{
            containers: object.spec.containers
              .filter(c, c.?volumeMounts.orValue([]).exists(m, m.name == object.spec.volumes[variables.volume].name))
              .filter(c, !c.?env.orValue([]).exists(e, e.name in ["KUBERNETES_SERVICE_HOST", "KUBERNETES_SERVICE_PORT"]))
              .filter(c, !c.?envFrom.orValue([]).exists(e, "KUBERNETES_SERVICE_HOST".startsWith(e.?prefix.orValue(""))))
              .map(c, Object.spec.containers{name: c.name, env: [
                Object.spec.containers.env{name: "KUBERNETES_SERVICE_HOST", value: params.data.host},
                Object.spec.containers.env{name: "KUBERNETES_SERVICE_PORT", value: params.data.port}]}),
            initContainers: object.spec.?initContainers.orValue([])
              .filter(c, c.?volumeMounts.orValue([]).exists(m, m.name == object.spec.volumes[variables.volume].name))
              .filter(c, !c.?env.orValue([]).exists(e, e.name in ["KUBERNETES_SERVICE_HOST", "KUBERNETES_SERVICE_PORT"]))
              .filter(c, !c.?envFrom.orValue([]).exists(e, "KUBERNETES_SERVICE_HOST".startsWith(e.?prefix.orValue(""))))
              .map(c, Object.spec.initContainers{name: c.name, env: [
                Object.spec.initContainers.env{name: "KUBERNETES_SERVICE_HOST", value: params.data.host},
                Object.spec.initContainers.env{name: "KUBERNETES_SERVICE_PORT", value: params.data.port}]})}}
---
apiVersion: admissionregistration.k8s.io/v1
kind: MutatingAdmissionPolicyBinding
metadata: {name: tidemark}
spec:
  policyName: tidemark
  paramRef: {name: tidemark, namespace: tidemark, parameterNotFoundAction: Allow}
---
# The pod goes on trusting the cluster's own CA, which it may need for kubelets.
apiVersion: admissionregistration.k8s.io/v1
kind: MutatingAdmissionPolicyBinding
metadata: {name: tidemark-cluster-ca}
spec:
  policyName: tidemark
  paramRef: {name: kube-root-ca.crt, namespace: tidemark, parameterNotFoundAction: Allow}
