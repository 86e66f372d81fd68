# An object of each kind that a default cluster lacks. The controller manager derives more from them.
# Between them they hold what is hard to convert: zero values behind pointers, quantities, times,
# numbers that may be strings, inline structs, embedded JSON, bytes, and text that JSON escapes.
apiVersion: v1
kind: List
items:
- {apiVersion: v1, kind: Namespace, metadata: {name: zoo}}
- {apiVersion: v1, kind: ServiceAccount, metadata: {name: keeper, namespace: zoo}, automountServiceAccountToken: false, imagePullSecrets: [{name: key}]}
- apiVersion: v1
  kind: Node
  metadata: {name: node-1, labels: {node-role.kubernetes.io/worker: ""}}
  spec: {podCIDR: 10.244.0.0/24, taints: [{key: a, effect: PreferNoSchedule, timeAdded: "2026-01-02T03:04:05Z"}]}
  status:
    capacity: {cpu: 3500m, memory: 16Gi, pods: "110", example.com/widgets: 1e3}
    daemonEndpoints: {kubeletEndpoint: {Port: 10250}}
    conditions: [{type: Ready, status: "True", lastHeartbeatTime: "2026-01-02T03:04:05Z"}]
    images: [{names: [a, b], sizeBytes: 9007199254740993}]
- apiVersion: v1
  kind: Pod
  metadata:
    name: rich
    namespace: zoo
    annotations: {text: "<é & \"\u2028\\\n\U0001F600\x01>", empty: ""}
    labels: {app: web}
  spec:
    nodeName: node-1
    serviceAccountName: keeper
    terminationGracePeriodSeconds: 0
    enableServiceLinks: false
    securityContext: {runAsUser: 0, runAsNonRoot: false, supplementalGroups: [0, 7]}
    tolerations: [{key: a, operator: Exists, effect: NoExecute, tolerationSeconds: -1}]
    affinity: {podAntiAffinity: {preferredDuringSchedulingIgnoredDuringExecution: [{weight: 1, podAffinityTerm: {topologyKey: zone, labelSelector: {}}}]}}
    volumes:
    - {name: a, emptyDir: {}}
    - {name: b, configMap: {name: text, optional: false, items: [{key: k, path: p, mode: 0}]}}
    - {name: c, projected: {sources: [{secret: {name: key}}, {downwardAPI: {items: [{path: name, fieldRef: {fieldPath: metadata.name}}]}}]}}
    initContainers: [{name: sidecar, image: a, restartPolicy: Always}]
    containers:
    - name: main
      image: a
      args: ["", "-v"]
      ports: [{name: http, containerPort: 80}]
      env: [{name: EMPTY}, {name: CPU, valueFrom: {resourceFieldRef: {resource: limits.cpu}}}]
      resources: {limits: {cpu: "0.5", memory: 1.5Gi}}
      livenessProbe: {httpGet: {port: http}}
      readinessProbe: {tcpSocket: {port: 80}}
      startupProbe: {grpc: {port: 81}}
      lifecycle: {preStop: {sleep: {seconds: 0}}}
- {apiVersion: v1, kind: ConfigMap, metadata: {name: text, namespace: zoo}, immutable: false, data: {k: "", resourceVersion: "7"}, binaryData: {b: AP8+/w==, none: ""}}
- {apiVersion: v1, kind: ConfigMap, metadata: {name: doomed, namespace: zoo}}
- {apiVersion: v1, kind: Secret, metadata: {name: key, namespace: zoo}, stringData: {password: "p<>ss", none: ""}}
- {apiVersion: v1, kind: Service, metadata: {name: web, namespace: zoo}, spec: {type: NodePort, selector: {app: web}, sessionAffinity: ClientIP, ports: [{port: 80, targetPort: http}]}}
- {apiVersion: v1, kind: Service, metadata: {name: headless, namespace: zoo}, spec: {clusterIP: None}}
- {apiVersion: v1, kind: Service, metadata: {name: outside, namespace: zoo}, spec: {type: ExternalName, externalName: example.invalid}}
- {apiVersion: v1, kind: LimitRange, metadata: {name: l, namespace: default}, spec: {limits: [{type: Container, max: {cpu: "4"}}]}}
- {apiVersion: v1, kind: ResourceQuota, metadata: {name: q, namespace: default}, spec: {hard: {pods: "10"}}}
- {apiVersion: v1, kind: PersistentVolume, metadata: {name: v}, spec: {capacity: {storage: 1Gi}, accessModes: [ReadWriteOnce], storageClassName: other, hostPath: {path: /nowhere}}}
- {apiVersion: v1, kind: PersistentVolumeClaim, metadata: {name: c, namespace: zoo}, spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 1Gi}}}}
- apiVersion: v1
  kind: PodTemplate
  metadata: {name: t, namespace: zoo}
  template: &template {metadata: {labels: &labels {app: idle}}, spec: {containers: [{name: main, image: a}]}}
- {apiVersion: v1, kind: ReplicationController, metadata: {name: r, namespace: zoo}, spec: {replicas: 0, template: *template}}
- {apiVersion: apps/v1, kind: Deployment, metadata: {name: d, namespace: zoo}, spec: {replicas: 2, strategy: {rollingUpdate: {maxSurge: 10%, maxUnavailable: 0}}, selector: {matchLabels: *labels}, template: *template}}
- {apiVersion: apps/v1, kind: StatefulSet, metadata: {name: s, namespace: zoo}, spec: {replicas: 0, selector: {matchLabels: *labels}, template: *template, volumeClaimTemplates: [{metadata: {name: c}, spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 1Gi}}}}]}}
- {apiVersion: apps/v1, kind: DaemonSet, metadata: {name: a, namespace: zoo}, spec: {selector: {matchLabels: *labels}, template: *template}}
- {apiVersion: batch/v1, kind: Job, metadata: {name: j, namespace: zoo}, spec: &job {backoffLimit: 0, template: {spec: {restartPolicy: Never, containers: [{name: main, image: a}]}}}}
- {apiVersion: batch/v1, kind: CronJob, metadata: {name: c, namespace: zoo}, spec: {schedule: "0 0 1 1 *", suspend: true, jobTemplate: {spec: *job}}}
- {apiVersion: autoscaling/v1, kind: HorizontalPodAutoscaler, metadata: {name: h, namespace: zoo}, spec: {maxReplicas: 3, scaleTargetRef: {apiVersion: apps/v1, kind: StatefulSet, name: s}}}
- {apiVersion: policy/v1, kind: PodDisruptionBudget, metadata: {name: p, namespace: zoo}, spec: {maxUnavailable: 0, selector: {}}}
- {apiVersion: coordination.k8s.io/v1, kind: Lease, metadata: {name: l, namespace: zoo}, spec: {holderIdentity: "", leaseTransitions: 0, renewTime: "2026-01-02T03:04:05.000120Z"}}
- {apiVersion: discovery.k8s.io/v1, kind: EndpointSlice, metadata: {name: e, namespace: zoo}, addressType: IPv4, endpoints: [{addresses: [10.1.0.1], conditions: {ready: false}}], ports: [{name: ""}]}
- {apiVersion: discovery.k8s.io/v1, kind: EndpointSlice, metadata: {name: empty, namespace: zoo}, addressType: IPv6, endpoints: []}
- {apiVersion: events.k8s.io/v1, kind: Event, metadata: {name: e, namespace: zoo}, eventTime: "2026-01-02T03:04:05.000001Z", type: Normal, action: a, reason: r, reportingController: example.com/c, reportingInstance: i, regarding: {namespace: zoo}}
- {apiVersion: rbac.authorization.k8s.io/v1, kind: Role, metadata: {name: none, namespace: zoo}}
- {apiVersion: networking.k8s.io/v1, kind: Ingress, metadata: {name: i, namespace: zoo}, spec: {rules: [{http: {paths: [{path: /, pathType: Prefix, backend: {service: {name: web, port: {number: 80}}}}]}}]}}
- {apiVersion: networking.k8s.io/v1, kind: IngressClass, metadata: {name: i}, spec: {controller: example.com/c}}
- {apiVersion: networking.k8s.io/v1, kind: NetworkPolicy, metadata: {name: "n", namespace: zoo}, spec: {podSelector: {}, ingress: [{}, {ports: [{port: http}]}]}}
- {apiVersion: node.k8s.io/v1, kind: RuntimeClass, metadata: {name: r}, handler: h, overhead: {podFixed: {cpu: 1m}}}
- {apiVersion: storage.k8s.io/v1, kind: StorageClass, metadata: {name: s}, provisioner: example.com/p}
- {apiVersion: storage.k8s.io/v1, kind: CSIDriver, metadata: {name: d.example.com}, spec: {}}
- {apiVersion: storage.k8s.io/v1, kind: CSINode, metadata: {name: node-1}, spec: {drivers: [{name: d.example.com, nodeID: "n", allocatable: {count: 0}}]}}
- {apiVersion: storage.k8s.io/v1, kind: CSIStorageCapacity, metadata: {name: c, namespace: zoo}, storageClassName: s, capacity: 1Ti}
- {apiVersion: storage.k8s.io/v1, kind: VolumeAttachment, metadata: {name: a}, spec: {attacher: d.example.com, nodeName: node-1, source: {persistentVolumeName: v}}}
- {apiVersion: storage.k8s.io/v1, kind: VolumeAttributesClass, metadata: {name: a}, driverName: d.example.com, parameters: {a: b}}
- {apiVersion: resource.k8s.io/v1, kind: DeviceClass, metadata: {name: d}, spec: {config: [{opaque: {driver: d.example.com, parameters: {z: 1.5, a: [null]}}}]}}
- {apiVersion: resource.k8s.io/v1, kind: ResourceClaim, metadata: {name: c, namespace: zoo}, spec: &claim {devices: {requests: [{name: r, exactly: {deviceClassName: d}}]}}}
- {apiVersion: resource.k8s.io/v1, kind: ResourceClaimTemplate, metadata: {name: t, namespace: zoo}, spec: {spec: *claim}}
- {apiVersion: resource.k8s.io/v1, kind: ResourceSlice, metadata: {name: s}, spec: {driver: d.example.com, nodeName: node-1, pool: {name: p, generation: 0, resourceSliceCount: 1}, devices: [{name: d, attributes: {a: {bool: false}}}]}}
# These have no rules and no bindings, so they never act.
- {apiVersion: admissionregistration.k8s.io/v1, kind: ValidatingWebhookConfiguration, metadata: {name: v}, webhooks: &webhooks [{name: a.example.com, sideEffects: None, admissionReviewVersions: [v1], clientConfig: {service: {namespace: zoo, name: none}}}]}
- {apiVersion: admissionregistration.k8s.io/v1, kind: MutatingWebhookConfiguration, metadata: {name: m}, webhooks: *webhooks}
- {apiVersion: admissionregistration.k8s.io/v1, kind: ValidatingAdmissionPolicy, metadata: {name: p}, spec: {matchConstraints: {resourceRules: [{apiGroups: [apps], apiVersions: [v1], operations: [CREATE], resources: [deployments]}]}, validations: [{expression: "1 < 2"}]}}
- {apiVersion: admissionregistration.k8s.io/v1, kind: ValidatingAdmissionPolicyBinding, metadata: {name: b}, spec: {policyName: none, validationActions: [Audit]}}
# Plain custom resources, one of them in a group whose name could pass for a built-in one.
- apiVersion: apiextensions.k8s.io/v1
  kind: CustomResourceDefinition
  metadata: {name: plains.example.com}
  spec:
    group: example.com
    scope: Namespaced
    names: {plural: plains, kind: Plain}
    versions: [{name: v1, served: true, storage: true, schema: &anything {openAPIV3Schema: {type: object, x-kubernetes-preserve-unknown-fields: true}}}]
- apiVersion: apiextensions.k8s.io/v1
  kind: CustomResourceDefinition
  metadata: {name: globals.example.k8s.io, annotations: {api-approved.kubernetes.io: unapproved}}
  spec: {group: example.k8s.io, scope: Cluster, names: {plural: globals, kind: Global}, versions: [{name: v1, served: true, storage: true, schema: *anything}]}
# A custom resource in two versions, whose schema the tests later change.
- apiVersion: apiextensions.k8s.io/v1
  kind: CustomResourceDefinition
  metadata: {name: shifties.example.com}
  spec:
    group: example.com
    scope: Namespaced
    names: {plural: shifties, kind: Shifty}
    versions:
    - {name: v1, served: true, storage: true, schema: &sized {openAPIV3Schema: {type: object, properties: {size: {type: integer}}}}}
    - {name: v2, served: true, storage: false, schema: *sized}
