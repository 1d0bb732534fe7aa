{{/* Each of these takes (list $ ROLE). */}}

{{- define "foresum.labels" -}}
app.kubernetes.io/name: foresum
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{/* A set's name, and the service that gives its pods their host names, ready or not. */}}
{{- define "foresum.name" -}}
{{ (first .).Release.Name }}-{{ last . }}
{{- end }}

{{- define "foresum.service" -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ include "foresum.name" . }}
  labels: {{- include "foresum.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "foresum.labels" . | nindent 4 }}
{{- end }}

{{- define "foresum.set" -}}
{{- $own := index (first .).Values (print (last .) "s") -}}
serviceName: {{ include "foresum.name" . }}
replicas: {{ $own.count }}
podManagementPolicy: Parallel
selector:
  matchLabels: {{- include "foresum.labels" . | nindent 4 }}
volumeClaimTemplates:
  - metadata: {name: state}
    spec:
      accessModes: [ReadWriteOnce]
      {{- with $own.storageClass }}
      storageClassName: {{ quote . }}
      {{- end }}
      resources:
        requests: {storage: {{ $own.storage }}}
{{- end }}

{{- define "foresum.podMetadata" -}}
labels: {{- include "foresum.labels" . | nindent 2 }}
annotations:
  checksum/config: {{ include "foresum.toml" (first .) | sha256sum | quote }}
{{- end }}

{{- define "foresum.pod" -}}
{{- $own := index (first .).Values (print (last .) "s") -}}
enableServiceLinks: false
imagePullSecrets: {{ toJson (first .).Values.imagePullSecrets }}
nodeSelector: {{ toJson $own.nodeSelector }}
tolerations: {{ toJson $own.tolerations }}
affinity:
  podAntiAffinity:
    preferredDuringSchedulingIgnoredDuringExecution:
      - weight: 100
        podAffinityTerm:
          topologyKey: kubernetes.io/hostname
          labelSelector:
            matchLabels: {{- include "foresum.labels" . | nindent 14 }}
securityContext:
  runAsNonRoot: true
  runAsUser: 7400
  runAsGroup: 7400
  fsGroup: 7400
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "foresum.container" -}}
name: {{ last . }}
image: {{ (first .).Values.image | quote }}
resources: {{ toJson (index (first .).Values (print (last .) "s")).resources }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
env:
  - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
  - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
  - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
volumeMounts:
  - {name: state, mountPath: /var/lib/foresum}
  - {name: config, mountPath: /etc/foresum/config, readOnly: true}
  - {name: tls, mountPath: /etc/foresum/tls, readOnly: true}
  - {name: tmp, mountPath: /tmp}
{{- end }}

{{/* These take $. */}}

{{- define "foresum.volumes" -}}
- {name: config, configMap: {name: {{ .Release.Name }}-config}}
- {name: tmp, emptyDir: {}}
{{- end }}

{{- define "foresum.toml" -}}
planners = {{ .Values.coordinators.planners }}
{{- $set := include "foresum.name" (list . "coordinator") }}
{{- range until (int .Values.coordinators.count) }}

[[coordinators]]
name = "{{ $set }}-{{ . }}"
host = "{{ $set }}-{{ . }}.{{ $set }}.{{ $.Release.Namespace }}.svc"
{{- end }}

{{ .Values.settings }}
{{- end }}
