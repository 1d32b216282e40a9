{{- $faultTolerance := int .Values.faultTolerance }}
{{- if not (has $faultTolerance (list 1 2)) }}
{{- fail (printf "faultTolerance=%d must be 1 or 2" $faultTolerance) }}
{{- end }}
{{- $minZoneCount := add1 (mul 2 $faultTolerance) }}
{{- if or (lt (len .Values.zones) $minZoneCount) (ne (len (uniq .Values.zones)) (len .Values.zones)) }}
{{- fail (printf "zones=%v must name %d or more distinct zones for faultTolerance=%d" .Values.zones $minZoneCount $faultTolerance) }}
{{- end }}
{{- range $zoneIndex, $zone := .Values.zones }}
{{- range $role := list "broker" "gateway" "worker" }}
{{- $values := get $.Values $role }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $role }}-{{ $zoneIndex }}
  labels:
    {{- include "ridethrough.labels" $ | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  replicas: {{ ternary 1 $values.replicasPerZone (eq $role "broker") }}
  podManagementPolicy: Parallel
  # Rolling updates of the StatefulSets would restart all zones at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: &{{ $role }}Labels
      {{- include "ridethrough.labels" $ | nindent 6 }}
      app.kubernetes.io/component: {{ $role }}
      ridethrough.dev/rack: {{ $zone | quote }}
  template:
    metadata:
      labels: *{{ $role }}Labels
    spec:
      nodeSelector:
        {{ $.Values.zoneLabel }}: {{ $zone | quote }}
      # A worker hands over its partitions for up to 60 s.
      terminationGracePeriodSeconds: 70
      {{- include "ridethrough.podSecurity" $ | nindent 6 }}
      containers:
        - name: {{ $role }}
          image: {{ required "image must name an image built from docker/Dockerfile" $.Values.image | quote }}
          args:
            - {{ $role }}
            - --id=$(POD_NAME)
            - {{ printf "--rack=%v" $zone | quote }}
            - --listen=0.0.0.0:8100
            - --advertise=$(POD_NAME).{{ include "ridethrough.nodeDomain" $ }}:8100
            - --bootstrap-servers={{ include "ridethrough.bootstrapServers" $ }}
            - --credentials=/secrets
            {{- if eq $role "broker" }}
            - --data-dir=/data/log
            - --fault-tolerance={{ $faultTolerance }}
            {{- else }}
            - --transport-port=8106
            {{- end }}
            {{- if eq $role "gateway" }}
            - --postgres-port=5432
            - --revocations-dir=/data/revoked
            {{- end }}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: RIDETHROUGH_JAVA_OPTIONS
              value: {{ $values.javaOptions | quote }}
          ports:
            - {name: https, containerPort: 8100}
            - {name: transport, containerPort: 8106}
            {{- if eq $role "gateway" }}
            - {name: postgres, containerPort: 5432}
            {{- end }}
          startupProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            failureThreshold: 60
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 7
          resources:
            {{- toYaml $values.resources | nindent 12 }}
          {{- include "ridethrough.containerSecurity" $ | nindent 10 }}
          volumeMounts:
            - {name: credentials, mountPath: /secrets, readOnly: true}
            - {name: temporary, mountPath: /tmp}
            {{- if ne $role "worker" }}
            - {name: data, mountPath: /data}
            {{- end }}
      {{- include "ridethrough.volumes" $ | nindent 6 }}
  {{- if ne $role "worker" }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $values.storageClass }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources:
          requests: {storage: {{ $values.storageSize | quote }}}
  {{- end }}
{{- end }}
{{- end }}
