{{- range $role := list "broker" "gateway" "worker" }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels:
    {{- include "ridethrough.labels" $ | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      {{- include "ridethrough.labels" $ | nindent 6 }}
      app.kubernetes.io/component: {{ $role }}
{{- end }}
