{{/* A plain manifest, moved to the release's namespace. It takes the root context and the file's name. */}}
{{- define "tidemark.manifest" -}}
{{- $root := index . 0 -}}
{{- $namespace := $root.Release.Namespace | quote -}}
{{ $root.Files.Get (index . 1) | replace "namespace: tidemark" (print "namespace: " $namespace) | replace "values: [tidemark]" (print "values: [" $namespace "]") }}
{{- end -}}

{{- define "tidemark.host" -}}
tidemark.{{ .Release.Namespace }}.svc
{{- end -}}
