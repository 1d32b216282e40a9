# Not a hook, so that `helm install` neither waits for the nodes nor fails with the warm-up.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-warm-up-{{ .Release.Revision }}
  labels:
    {{- include "ridethrough.labels" . | nindent 4 }}
spec:
  # Each attempt waits for the nodes for 2 minutes.
  backoffLimit: 10
  template:
    metadata:
      # The services and disruption budgets must not select this pod.
      labels:
        app.kubernetes.io/name: ridethrough-warm-up
        app.kubernetes.io/instance: {{ .Release.Name | quote }}
    spec:
      restartPolicy: OnFailure
      {{- include "ridethrough.podSecurity" . | nindent 6 }}
      containers:
        - name: warm-up
          image: {{ .Values.image | quote }}
          args:
            - cluster
            - warm-up-remote
            - https://{{ .Release.Name }}-gateway-0-0.{{ include "ridethrough.nodeDomain" . }}:8100
            - --credentials=/secrets
            - --nodes={{ mul (len .Values.zones) (add .Values.gateway.replicasPerZone .Values.worker.replicasPerZone) }}
          resources:
            requests: {cpu: 500m, memory: 1Gi}
            limits: {memory: 1Gi}
          {{- include "ridethrough.containerSecurity" . | nindent 10 }}
          volumeMounts:
            - {name: credentials, mountPath: /secrets, readOnly: true}
            - {name: temporary, mountPath: /tmp}
      {{- include "ridethrough.volumes" . | nindent 6 }}
