{{- $certificate := .Values.authority.certificate }}
{{- if ne (empty $certificate) (empty .Values.authority.secret) }}
{{- fail "authority.secret and authority.certificate go together" }}
{{- else if not $certificate }}
{{- $files := (lookup "v1" "Secret" .Release.Namespace "tidemark-authority").data }}
{{- if not $files }}
{{- $new := genCAWithKey "Tidemark" 3650 (genPrivateKey "ecdsa") }}
{{- $files = dict "ca.crt" (b64enc $new.Cert) "ca.key" (b64enc $new.Key) }}
{{- end }}
{{- $certificate = get $files "ca.crt" | b64dec }}
apiVersion: v1
kind: Secret
metadata:
  name: tidemark-authority
  # Running pods trust only this CA, also after the chart is installed again.
  annotations: {helm.sh/resource-policy: keep}
# A tool that renders the chart without seeing the cluster gets an error, and replaces nothing.
immutable: true
data: {{ toJson $files }}
{{- end }}
---
# What the label tells a pod.
apiVersion: v1
kind: ConfigMap
metadata: {name: tidemark}
data:
  host: {{ include "tidemark.host" . }}
  port: "443"
  ca.crt: {{ toJson $certificate }}
