{{/* The domain of the headless service, in which every pod has a name. */}}
{{- define "ridethrough.nodeDomain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc
{{- end }}

{{- define "ridethrough.bootstrapServers" -}}
{{- range $index, $_ := .Values.zones -}}
{{ if $index }},{{ end }}{{ $.Release.Name }}-broker-{{ $index }}-0.{{ include "ridethrough.nodeDomain" $ }}:8100
{{- end -}}
{{- end }}

{{- define "ridethrough.labels" -}}
app.kubernetes.io/name: ridethrough
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}
