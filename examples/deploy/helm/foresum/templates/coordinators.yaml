{{- $role := list . "coordinator" }}
{{- $name := include "foresum.name" $role }}
{{- include "foresum.service" $role }}
  ports:
    - {name: https, port: 7400}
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
      automountServiceAccountToken: false
      containers:
        - args:
            - coordinator
            - --config=/etc/foresum/config/foresum.toml
            - --certificates=/etc/foresum/tls/$(POD_NAME)
            - --name=$(POD_NAME)
            - --folder=/var/lib/foresum/coordinator
          ports:
            - {name: https, containerPort: 7400}
          # No liveness probe: one without a quorum is unhealthy, and must stay up to regain it.
          readinessProbe:
            httpGet: {path: /health, port: https, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 3
          {{- include "foresum.container" $role | nindent 10 }}
      volumes:
        {{- include "foresum.volumes" . | nindent 8 }}
        - name: tls
          projected:
            defaultMode: 288  # 0440
            sources:
              {{- range $number := until (int .Values.coordinators.count) }}
              - secret:
                  name: {{ $name }}-{{ $number }}
                  items:
                    {{- range list "ca.pem" "node.pem" "node.key" "tokens.key" }}
                    - {key: {{ . }}, path: {{ $name }}-{{ $number }}/{{ . }}}
                    {{- end }}
              {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "foresum.labels" $role | nindent 6 }}
