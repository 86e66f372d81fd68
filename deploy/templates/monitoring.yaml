# Grafana's sidecar loads every config map with this label.
apiVersion: v1
kind: ConfigMap
metadata:
  name: tidemark-dashboard
  labels: {grafana_dashboard: "1"}
data:
  tidemark.json: {{ .Files.Get "dashboard.json" | toJson }}
{{- with .Values.prometheus.serviceAccount }}
{{- $subject := dict "kind" "ServiceAccount" "name" (required "prometheus.serviceAccount needs a name" .name) "namespace" (required "prometheus.serviceAccount needs a namespace" .namespace) }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: tidemark-metrics}
rules:
  - {nonResourceURLs: [/metrics], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: tidemark-metrics}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: tidemark-metrics}
subjects: [{{ toJson $subject }}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: tidemark-discovery}
rules:
  - {apiGroups: ["", discovery.k8s.io], resources: [pods, services, endpoints, endpointslices], verbs: [get, list, watch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: tidemark-discovery}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: tidemark-discovery}
subjects: [{{ toJson $subject }}]
{{- end }}
---
# For a Prometheus with no operator: a file for its scrape_config_files, or its scrape_configs.
apiVersion: v1
kind: ConfigMap
metadata: {name: tidemark-prometheus}
data:
  scrape.yml: |
    scrape_configs:
      - job_name: tidemark
        scheme: https
        authorization: {credentials_file: /var/run/secrets/kubernetes.io/serviceaccount/token}
        # Mount ca.crt of the config map "tidemark" there.
        tls_config: {ca_file: /etc/tidemark/ca.crt, server_name: {{ include "tidemark.host" . }}}
        kubernetes_sd_configs:
          - role: pod
            namespaces: {names: [{{ quote .Release.Namespace }}]}
        relabel_configs:
          - source_labels: [__meta_kubernetes_pod_label_app_kubernetes_io_name, __meta_kubernetes_pod_container_port_name]
            regex: tidemark;https
            action: keep
{{- if .Capabilities.APIVersions.Has "monitoring.coreos.com/v1/ServiceMonitor" }}
---
apiVersion: monitoring.coreos.com/v1
kind: ServiceMonitor
metadata: {name: tidemark, labels: {{ toJson .Values.prometheus.labels }}}
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: tidemark}
  endpoints:
    - port: https
      scheme: https
      bearerTokenFile: /var/run/secrets/kubernetes.io/serviceaccount/token
      tlsConfig:
        ca:
          configMap: {name: tidemark, key: ca.crt}
        serverName: {{ include "tidemark.host" . }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata: {name: tidemark, labels: {{ toJson .Values.prometheus.labels }}}
spec: {{ .Files.Get "alerts.yml" | fromYaml | toJson }}
{{- end }}
