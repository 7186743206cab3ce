{{/* The labels that select one role's pods. The argument is (list $ role). */}}
{{- define "sliceproof.selector" -}}
app.kubernetes.io/name: sliceproof
app.kubernetes.io/instance: {{ (first .).Release.Name }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{/* What the pods of all roles have in common. The argument is (list $ role). */}}
{{- define "sliceproof.pod" -}}
{{- $values := (first .).Values -}}
{{- $role := get $values (last .) -}}
automountServiceAccountToken: false
enableServiceLinks: false
# A gateway goes on listening for 5 s, and any node may then drain for 30.
terminationGracePeriodSeconds: 40
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  seccompProfile: {type: RuntimeDefault}
{{- with $values.image.pullSecrets }}
imagePullSecrets: {{ toJson . }}
{{- end }}
{{- with $role.nodeSelector }}
nodeSelector: {{ toJson . }}
{{- end }}
{{- with $role.tolerations }}
tolerations: {{ toJson . }}
{{- end }}
{{- end }}

{{/* The next four are for the roles that reach the database and the bucket. */}}
{{- define "sliceproof.storageAccount" -}}
{{- with .Values.gateway.serviceAccountName }}serviceAccountName: {{ quote . }}{{ end }}
{{- end }}

{{- define "sliceproof.storageEnv" -}}
{{- if .Values.gateway.databaseCA }}- {name: PGSSLROOTCERT, value: /etc/sliceproof/database/ca.crt}{{ end }}
{{- end }}

{{- define "sliceproof.storageMount" -}}
{{- if .Values.gateway.databaseCA }}- {name: database, mountPath: /etc/sliceproof/database, readOnly: true}{{ end }}
{{- end }}

{{- define "sliceproof.storageVolume" -}}
{{- with .Values.gateway.databaseCA }}- {name: database, secret: {secretName: {{ quote . }}, defaultMode: 0440}}{{ end }}
{{- end }}

{{/* Spreads a role's pods over the zones and the hosts. The argument is (list $ role). */}}
{{- define "sliceproof.spread" -}}
topologySpreadConstraints:
  {{- range $key := list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
  - maxSkew: 1
    topologyKey: {{ $key }}
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "sliceproof.selector" $ | nindent 8 }}
  {{- end }}
{{- end }}

{{/* The flag of init that places a role's nodes in its pods. The argument is (list $ role). */}}
{{- define "sliceproof.hosts" -}}
{{- $release := (first .).Release -}}
{{- $name := printf "%s-%s" $release.Name (last .) -}}
{{- $count := (get (first .).Values (last .)).count | int -}}
--{{ last . }}s {{ $count }} --{{ last . }}-hosts {{ range $i := until $count }}{{ if $i }},{{ end }}{{ $name }}-{{ add1 $i }}.{{ $name }}.{{ $release.Namespace }}.svc{{ end }}
{{- end }}

{{/* The variable that gives a node its zone. Kubernetes copies the label from the host to the pod. */}}
{{- define "sliceproof.zone" -}}
- name: SLICEPROOF_ZONE
  valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
{{- end }}

{{/* The variable that shortens a node's drain, if the notice is short. The argument is (list $ seconds), which its preStop hook takes. */}}
{{- define "sliceproof.notice" -}}
{{- $notice := (first .).Values.noticeSeconds | default 30 | int }}
{{- if lt $notice 30 }}- {name: SLICEPROOF_NOTICE, value: {{ sub $notice (last .) }}s}{{ end }}
{{- end }}

{{/* What all containers have in common. */}}
{{- define "sliceproof.image" -}}
image: {{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}
imagePullPolicy: {{ .Values.image.pullPolicy }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* What the nodes' containers have in common. */}}
{{- define "sliceproof.container" -}}
{{ include "sliceproof.image" . }}
# A node that is busy may answer slowly, and restarting it would only add to the load. So it gets a minute.
livenessProbe:
  httpGet: {path: /livez, port: metrics}
  periodSeconds: 10
  timeoutSeconds: 5
  failureThreshold: 6
readinessProbe:
  httpGet: {path: /readyz, port: metrics}
  periodSeconds: 2
  timeoutSeconds: 2
{{- end }}

{{/* This ends the readiness probe of a StatefulSet's pod. Before 1.34, a rollout under the policy Parallel ignores minReadySeconds. */}}
{{- define "sliceproof.pause" -}}
initialDelaySeconds: {{ semverCompare "<1.34.0-0" .Capabilities.KubeVersion.Version | ternary 30 0 }}
{{- end }}

{{/* The ordinals of the Secrets that a role's pods have. It leaves room to grow, since a new mount replaces every pod. The argument is (list $ role). */}}
{{- define "sliceproof.ordinals" -}}
{{ seq (mul (div (add (max (get (first .).Values (last .)).count 1) 15) 16) 16 | int) }}
{{- end }}

{{/*
A role's pods share one template, and so each has all of their Secrets. Only these two containers, which have no port, mount those.
They copy the pod's own to the volume "node": one before the node starts, and the other whenever it changes. The argument is (list $ role).
*/}}
{{- define "sliceproof.keys" -}}
initContainers:
  {{- range $follows := list false true }}
  - name: {{ ternary "follow-keys" "copy-keys" $follows }}
    {{- include "sliceproof.image" (first $) | nindent 4 }}
    {{- if $follows }}
    restartPolicy: Always
    {{- end }}
    args: [mirror, /etc/sliceproof/$(POD_NAME), /etc/sliceproof/node, --follow={{ $follows }}]
    env:
      - name: POD_NAME
        valueFrom: {fieldRef: {fieldPath: metadata.name}}
    resources:
      limits: {cpu: 100m, memory: 128Mi}
    volumeMounts:
      - {name: node, mountPath: /etc/sliceproof/node}
      {{- range include "sliceproof.ordinals" $ | splitList " " }}
      - {name: {{ last $ }}-{{ . }}, mountPath: /etc/sliceproof/{{ (first $).Release.Name }}-{{ last $ }}-{{ . }}, readOnly: true}
      {{- end }}
  {{- end }}
{{- end }}

{{- define "sliceproof.keysVolumes" -}}
- {name: node, emptyDir: {medium: Memory}}
{{- range include "sliceproof.ordinals" . | splitList " " }}
- {name: {{ last $ }}-{{ . }}, secret: {secretName: {{ (first $).Release.Name }}-{{ last $ }}-{{ . }}, defaultMode: 0440, optional: true}}
{{- end }}
{{- end }}
