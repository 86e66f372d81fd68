{{- $image := required "set image to where you have pushed the image of deploy/Containerfile" .Values.image }}
{{- if has .Release.Namespace (list "default" "kube-system") }}
{{- fail "give the caches a namespace of their own, because the label has no effect there: --namespace tidemark --create-namespace" }}
{{- end }}
{{- range include "tidemark.manifest" (list . "kubernetes/cache/deployment.yaml") | splitList "\n---\n" }}
{{- $object := fromYaml . }}
{{- if eq $object.kind "Deployment" }}
  {{- $_ := set $object.spec "replicas" $.Values.replicas }}
  {{- $pod := $object.spec.template.spec }}
  {{- $cache := first $pod.containers }}
  {{- $flags := list }}
  {{- /* The cache refuses a flag that is given twice, so the operator's replaces the manifest's. */}}
  {{- $given := list }}
  {{- range $.Values.flags }}
    {{- $given = append $given (first (splitList "=" (toString .))) }}
  {{- end }}
  {{- range $cache.args }}
    {{- if not (has (first (splitList "=" .)) $given) }}
      {{- $flags = append $flags (ternary (replace "0.0.0.0" "[::]" .) . $.Values.ipv6) }}
    {{- end }}
  {{- end }}
  {{- $_ := mustMergeOverwrite $cache (dict "image" $image "args" (concat $flags $.Values.flags)) }}
  {{- $_ := set $cache "resources" $.Values.resources }}

  {{- /* Each pod issues its own certificate, and again every day. The cache reloads it, and never sees the CA's key. */}}
  {{- $issue := printf "tidemark certs --dir /var/run/issuer --cache tidemark=%s,127.0.0.1" (include "tidemark.host" $) }}
  {{- $issue = printf "cp /var/run/authority/ca.* /var/run/issuer && %s && cp /var/run/issuer/ca.crt /var/run/issuer/tidemark.* /var/run/tidemark" $issue }}
  {{- $mounts := list (dict "name" "certificate" "mountPath" "/var/run/tidemark") (dict "name" "issuer" "mountPath" "/var/run/issuer") (dict "name" "authority" "mountPath" "/var/run/authority") }}
  {{- $issuer := dict "image" $image "securityContext" $cache.securityContext "volumeMounts" $mounts "resources" (dict "requests" (dict "cpu" "1m" "memory" "16Mi")) }}
  {{- $renew := printf "trap exit TERM; while true; do sleep 86400 & wait; %s; done" $issue }}
  {{- $_ := set $pod "initContainers" (list (merge (dict "name" "issue" "command" (list "sh" "-c" $issue)) $issuer)) }}
  {{- $_ := set $pod "containers" (list $cache (merge (dict "name" "renew" "command" (list "sh" "-c" $renew)) $issuer)) }}
  {{- $memory := dict "medium" "Memory" }}
  {{- $secret := dict "secretName" (default "tidemark-authority" $.Values.authority.secret) }}
  {{- $_ := set $pod "volumes" (list (dict "name" "certificate" "emptyDir" $memory) (dict "name" "issuer" "emptyDir" $memory) (dict "name" "authority" "secret" $secret)) }}
  {{- $_ := mustMergeOverwrite $pod $.Values.podSpec }}
{{- end }}
{{- if ne $object.kind "Namespace" }}
---
{{ toYaml $object }}
{{- end }}
{{- end }}
---
{{ include "tidemark.manifest" (list . "kubernetes/cache/permissions.yaml") }}
{{- if and .Values.label (.Capabilities.APIVersions.Has "admissionregistration.k8s.io/v1/MutatingAdmissionPolicy") }}
---
{{ include "tidemark.manifest" (list . "kubernetes/label.yaml") }}
{{- end }}
