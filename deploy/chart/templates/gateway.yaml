{{- $name := printf "%s-gateway" .Release.Name }}
# Each gateway has a name and a certificate of its own, by which the other nodes know it.
# It keeps nothing that must last, so it has no persistent volume.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "sliceproof.selector" (list . "gateway") | nindent 4 }}
spec:
  serviceName: {{ $name }}
  replicas: {{ .Values.gateway.count }}
  ordinals: {start: 1}
  podManagementPolicy: Parallel
  # The other nodes may remember a replaced gateway's old address for this long.
  minReadySeconds: 30
  selector:
    matchLabels: {{- include "sliceproof.selector" (list . "gateway") | nindent 6 }}
  template:
    metadata:
      labels: {{- include "sliceproof.selector" (list . "gateway") | nindent 8 }}
    spec:
      {{- include "sliceproof.pod" (list . "gateway") | nindent 6 }}
      {{- include "sliceproof.spread" (list . "gateway") | nindent 6 }}
      {{- include "sliceproof.storageAccount" . | nindent 6 }}
      {{- include "sliceproof.keys" (list . "gateway") | nindent 6 }}
      containers:
        - name: gateway
          {{- include "sliceproof.container" . | nindent 10 }}
          {{- include "sliceproof.pause" $ | nindent 12 }}
          args:
            - node
            - --config=/etc/sliceproof/node/node.json
            - --data=/var/lib/sliceproof
            - --metrics-listen=:8442
            - --log-level={{ .Values.logLevel }}
            - --public-cert=/etc/sliceproof/public/tls.crt
            - --public-key=/etc/sliceproof/public/tls.key
          env:
            {{- include "sliceproof.zone" $ | nindent 12 }}
            {{- include "sliceproof.notice" (list $ 5) | nindent 12 }}
            {{- include "sliceproof.storageEnv" . | nindent 12 }}
            # A gateway sizes its queues by its cores. With no CPU limit, Go would count all the host's.
            - name: GOMAXPROCS
              valueFrom: {resourceFieldRef: {resource: requests.cpu, divisor: "1"}}
            {{- with .Values.gateway.heapLimit }}
            - {name: GOMEMLIMIT, value: {{ quote . }}}
            {{- end }}
          envFrom:
            - secretRef: {name: {{ .Values.gateway.storageSecret }}}
          # A Service goes on sending connections to a deleted pod for a moment, so keep listening.
          lifecycle:
            preStop: {sleep: {seconds: 5}}
          ports:
            - {name: https, containerPort: 8440}
            - {name: nodes, containerPort: 8441}
            - {name: metrics, containerPort: 8442}
          resources: {{ toJson .Values.gateway.resources }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/sliceproof}
            - {name: node, mountPath: /etc/sliceproof/node, readOnly: true}
            - {name: public, mountPath: /etc/sliceproof/public, readOnly: true}
            {{- include "sliceproof.storageMount" . | nindent 12 }}
      volumes:
        - {name: data, emptyDir: {}}
        {{- include "sliceproof.keysVolumes" (list . "gateway") | nindent 8 }}
        - {name: public, secret: {secretName: {{ .Values.gateway.tlsSecret }}, defaultMode: 0440}}
        {{- include "sliceproof.storageVolume" . | nindent 8 }}
---
# This gives each gateway the address that `sliceproof init` was told, whether it is ready or not.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- include "sliceproof.selector" (list . "gateway") | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "sliceproof.selector" (list . "gateway") | nindent 4 }}
  ports:
    - {name: nodes, port: 8441, targetPort: nodes}
---
# Tenants call this. Any gateway answers any call.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "sliceproof.selector" (list . "gateway") | nindent 4 }}
  annotations: {{ toJson .Values.gateway.service.annotations }}
spec:
  type: {{ .Values.gateway.service.type }}
  {{- if ne .Values.gateway.service.type "ClusterIP" }}
  {{- $usual := eq .Values.gateway.service.type "LoadBalancer" | ternary "Local" "Cluster" }}
  externalTrafficPolicy: {{ .Values.gateway.service.externalTrafficPolicy | default $usual }}
  {{- end }}
  selector: {{- include "sliceproof.selector" (list . "gateway") | nindent 4 }}
  ports:
    - {name: https, port: {{ .Values.gateway.service.port }}, targetPort: https}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- include "sliceproof.selector" (list . "gateway") | nindent 4 }}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- include "sliceproof.selector" (list . "gateway") | nindent 6 }}
