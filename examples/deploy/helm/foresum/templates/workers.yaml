{{- $role := list . "worker" }}
{{- $name := include "foresum.name" $role }}
{{- include "foresum.service" $role }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "foresum.labels" $role | nindent 4 }}
spec:
  {{- include "foresum.set" $role | nindent 2 }}
  template:
    metadata:
      {{- include "foresum.podMetadata" $role | nindent 6 }}
    spec:
      {{- include "foresum.pod" $role | nindent 6 }}
      serviceAccountName: {{ .Values.workers.serviceAccountName | quote }}
      # SIGTERM drains it, for as long as its files take to copy.
      terminationGracePeriodSeconds: 21600
      containers:
        - args:
            - worker
            - --config=/etc/foresum/config/foresum.toml
            - --certificates=/etc/foresum/tls
            - --name=$(POD_NAME)
            - --folder=/var/lib/foresum/worker
            - --listen=$(POD_IP):7500
            - --host=$(NODE_NAME)
          envFrom: {{ toJson .Values.workers.envFrom }}
          {{- include "foresum.container" $role | nindent 10 }}
            {{- range .Values.workers.volumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        {{- include "foresum.volumes" . | nindent 8 }}
        - name: tls
          secret:
            secretName: {{ $name }}
            defaultMode: 288  # 0440
            items:
              {{- range list "ca.pem" "node.pem" "node.key" }}
              - {key: {{ . }}, path: {{ . }}}
              {{- end }}
        {{- range .Values.workers.volumes }}
        - {{ toJson . }}
        {{- end }}
