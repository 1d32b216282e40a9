# Nodes must reach each other before they are ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels:
    {{- include "ridethrough.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    {{- include "ridethrough.labels" . | nindent 4 }}
  ports:
    - {name: https, port: 8100}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-gateway
  labels:
    {{- include "ridethrough.labels" . | nindent 4 }}
spec:
  type: {{ .Values.gateway.serviceType }}
  selector:
    {{- include "ridethrough.labels" . | nindent 4 }}
    app.kubernetes.io/component: gateway
  ports:
    - {name: https, port: 8100}
    - {name: postgres, port: 5432}
