{{- $name := printf "%s-prover" .Release.Name }}
{{- $scaling := .Values.prover.autoscaling }}
# Provers are alike. Each makes a key in memory and enrols with the token in their one Secret.
# They are not trusted, so they get nothing that reaches the database or the bucket.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
  labels: {{- include "sliceproof.selector" (list . "prover") | nindent 4 }}
spec:
  {{- if $scaling.enabled }}
  # This repeats the present number. If the field were removed, Kubernetes would stop all provers but one.
  replicas: {{ lookup "apps/v1" "Deployment" .Release.Namespace $name | dig "spec" "replicas" 0 | default $scaling.min }}
  {{- else }}
  replicas: {{ .Values.prover.count }}
  {{- end }}
  # An upgrade starts new provers before it stops old ones, since work was accepted for all of them.
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 25%}
  selector:
    matchLabels: {{- include "sliceproof.selector" (list . "prover") | nindent 6 }}
  template:
    metadata:
      labels: {{- include "sliceproof.selector" (list . "prover") | nindent 8 }}
    spec:
      {{- include "sliceproof.pod" (list . "prover") | nindent 6 }}
      {{- include "sliceproof.spread" (list . "prover") | nindent 6 }}
      containers:
        - name: prover
          {{- include "sliceproof.container" . | nindent 10 }}
          args:
            - node
            - --config=/etc/sliceproof/node.json
            - --addr=[$(POD_IP)]:8441
            - --metrics-listen=:8442
            - --log-level={{ .Values.logLevel }}
          env:
            {{- include "sliceproof.zone" $ | nindent 12 }}
            {{- if lt (.Values.noticeSeconds | default 30 | int) 15 }}{{ include "sliceproof.notice" (list $ 0) | nindent 12 }}{{ end }}
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            # A CPU limit would throttle the prover in bursts, which the scheduler would take for stalls.
            - {name: GOMAXPROCS, value: {{ quote .Values.prover.cores }}}
            - {name: TMPDIR, value: /var/lib/sliceproof}
          ports:
            - {name: nodes, containerPort: 8441}
            - {name: metrics, containerPort: 8442}
          resources:
            requests: {cpu: {{ .Values.prover.cores }}, memory: {{ .Values.prover.memory }}}
            limits: {memory: {{ .Values.prover.memory }}}
          volumeMounts:
            - {name: prover, mountPath: /etc/sliceproof, readOnly: true}
            - {name: data, mountPath: /var/lib/sliceproof}
      volumes:
        - {name: data, emptyDir: {}}
        - {name: prover, secret: {secretName: {{ $name }}, defaultMode: 0440}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- include "sliceproof.selector" (list . "prover") | nindent 4 }}
spec:
  maxUnavailable: {{ .Values.prover.maxUnavailable }}
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- include "sliceproof.selector" (list . "prover") | nindent 6 }}
{{- if $scaling.enabled }}
---
# The metric is a number of provers, so a target of 1 for each pod makes it the number of pods.
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $name }}
  labels: {{- include "sliceproof.selector" (list . "prover") | nindent 4 }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ $name }}}
  minReplicas: {{ $scaling.min }}
  {{- $max := div ($scaling.maxCores | default 0) .Values.prover.cores }}
  {{- if and $scaling.maxCores (lt $max (int64 $scaling.min)) }}{{ fail "prover.autoscaling.maxCores is less than the cores of min provers" }}{{ end }}
  maxReplicas: {{ $max | default $scaling.max }}
  metrics:
    - type: External
      external:
        metric: {name: sliceproof_scheduler_provers_wanted}
        target: {type: AverageValue, averageValue: 1}
  behavior:
    # Bulk jobs are admitted on the word that all the wanted provers come at once. By default Kubernetes only doubles them.
    scaleUp:
      policies:
        - {type: Pods, value: {{ $max | default $scaling.max }}, periodSeconds: 15}
    scaleDown:
      stabilizationWindowSeconds: {{ $scaling.scaleDownSeconds }}
{{- end }}
