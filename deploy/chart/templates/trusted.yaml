{{- range $role := list "scheduler" "sealer" }}
{{- $name := printf "%s-%s" $.Release.Name $role }}
{{- $values := get $.Values $role }}
{{- $storage := eq $role "scheduler" }}
---
# Each scheduler and each sealer has a name and a certificate of its own, as a gateway has. Only the schedulers reach the storage.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "sliceproof.selector" (list $ $role) | nindent 4 }}
spec:
  serviceName: {{ $name }}
  replicas: {{ $values.count }}
  ordinals: {start: 1}
  podManagementPolicy: Parallel
  # The other nodes may remember a replaced pod's old address for this long.
  minReadySeconds: 30
  selector:
    matchLabels: {{- include "sliceproof.selector" (list $ $role) | nindent 6 }}
  template:
    metadata:
      labels: {{- include "sliceproof.selector" (list $ $role) | nindent 8 }}
    spec:
      {{- include "sliceproof.pod" (list $ $role) | nindent 6 }}
      {{- include "sliceproof.spread" (list $ $role) | nindent 6 }}
      {{- if $storage }}{{ include "sliceproof.storageAccount" $ | nindent 6 }}{{ end }}
      {{- include "sliceproof.keys" (list $ $role) | nindent 6 }}
      containers:
        - name: {{ $role }}
          {{- include "sliceproof.container" $ | nindent 10 }}
          {{- include "sliceproof.pause" $ | nindent 12 }}
          args:
            - node
            - --config=/etc/sliceproof/node/node.json
            - --data=/var/lib/sliceproof
            - --metrics-listen=:8442
            - --log-level={{ $.Values.logLevel }}
            {{- if and $storage $.Values.prover.autoscaling.enabled $.Values.prover.autoscaling.maxCores }}
            - --max-prover-cores={{ int $.Values.prover.autoscaling.maxCores }}
            {{- end }}
          env:
            {{- include "sliceproof.zone" $ | nindent 12 }}
            {{- include "sliceproof.notice" (list $ 0) | nindent 12 }}
            - {name: GOMAXPROCS, value: {{ quote $values.cores }}}
            - {name: TMPDIR, value: /var/lib/sliceproof}
            {{- with $values.heapLimit }}
            - {name: GOMEMLIMIT, value: {{ quote . }}}
            {{- end }}
          {{- if $storage }}
            {{- include "sliceproof.storageEnv" $ | nindent 12 }}
          envFrom:
            - secretRef: {name: {{ $.Values.gateway.storageSecret }}}
          {{- end }}
          ports:
            - {name: nodes, containerPort: 8440}
            - {name: metrics, containerPort: 8442}
          resources:
            requests: {cpu: {{ $values.cpuRequest | default $values.cores }}, memory: {{ $values.memory }}}
            limits: {memory: {{ $values.memory }}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/sliceproof}
            {{- if $storage }}{{ include "sliceproof.storageMount" $ | nindent 12 }}{{ end }}
            - {name: node, mountPath: /etc/sliceproof/node, readOnly: true}
      volumes:
        - {name: data, emptyDir: {}}
        {{- if $storage }}{{ include "sliceproof.storageVolume" $ | nindent 8 }}{{ end }}
        {{- include "sliceproof.keysVolumes" (list $ $role) | nindent 8 }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- include "sliceproof.selector" (list $ $role) | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "sliceproof.selector" (list $ $role) | nindent 4 }}
  ports:
    - {name: nodes, port: 8440, targetPort: nodes}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- include "sliceproof.selector" (list $ $role) | nindent 4 }}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- include "sliceproof.selector" (list $ $role) | nindent 6 }}
{{- end }}
