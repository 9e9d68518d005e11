{{- define "meridian.container" }}
image: {{ .Values.image | quote }}
env:
  - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
  {{- range .Values.env }}
  - {{ toJson . }}
  {{- end }}
resources: {{ toJson .Values.resources }}
securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
volumeMounts:
  - { name: data, mountPath: /var/lib/meridian }
  # A pod sees no other's keys.
  - { name: hosts, mountPath: /etc/meridian/host.toml, subPathExpr: $(POD), readOnly: true }
  - { name: phase, mountPath: /etc/meridian/phase, readOnly: true }
{{- end }}
{{- $node := "meridian node --dir /var/lib/meridian --host-file /etc/meridian/host.toml" }}
{{- $http := add .Values.port 2 -}}
# Running pods see this change, so their template is the same in both phases.
apiVersion: v1
kind: ConfigMap
metadata: { name: {{ .Release.Name }}-phase }
data: { phase: {{ ternary "format" "serve" .Values.format }} }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: {{ .Release.Name }} }
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ .Values.nodes }}
  podManagementPolicy: Parallel
  # A ready node may still be catching up. Delete each pod yourself, after `meridian status --wait whole`.
  updateStrategy: { type: OnDelete }
  selector: { matchLabels: { app: {{ .Release.Name }} } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOncePod]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: { requests: { storage: {{ .Values.storage.size }} } }
  template:
    metadata: { labels: { app: {{ .Release.Name }} } }
    spec:
      # Its variables would begin with MERIDIAN_, as the binary's own do.
      enableServiceLinks: false
      serviceAccountName: {{ quote .Values.serviceAccountName }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 7500
        fsGroup: 7500
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: { matchLabels: { app: {{ .Release.Name }} } }
      volumes:
        - name: hosts
          secret: { secretName: {{ .Values.hostFiles | default (print .Release.Name "-hosts") }}, defaultMode: 0440 }
        - { name: phase, configMap: { name: {{ .Release.Name }}-phase } }
      initContainers:
        # Later, a node whose volume is empty must be refilled by its peers.
        - name: format
          command:
            - sh
            - -ec
            - |
              if grep -q format /etc/meridian/phase/phase && ! test -e /var/lib/meridian/formatted; then
                {{ $node }} --create
                touch /var/lib/meridian/formatted
              fi
          {{- include "meridian.container" . | indent 10 }}
      containers:
        - name: node
          command:
            - sh
            - -ec
            - |
              until grep -q serve /etc/meridian/phase/phase; do sleep 1; done
              exec {{ $node }}
          readinessProbe: { httpGet: { path: /readyz, port: {{ $http }} }, periodSeconds: 2, timeoutSeconds: 3 }
          # The port opens only when the log has been read.
          startupProbe: { httpGet: { path: /livez, port: {{ $http }} }, failureThreshold: 360 }
          livenessProbe: { httpGet: { path: /livez, port: {{ $http }} }, failureThreshold: 6, timeoutSeconds: 5 }
          {{- include "meridian.container" . | indent 10 }}
