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

{{- define "ridethrough.podSecurity" -}}
automountServiceAccountToken: false
# A node would take the variables of a service named ridethrough for options.
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "ridethrough.containerSecurity" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{- define "ridethrough.volumes" -}}
volumes:
  - name: credentials
    secret:
      secretName: {{ required "credentialsSecret must name a Secret with the credentials directory" $.Values.credentialsSecret | quote }}
      defaultMode: 0440
  - {name: temporary, emptyDir: {}}
{{- end }}
