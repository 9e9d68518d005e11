# Three pods on three machines, each with a node and a time master. docs/deploy.md has the steps.
apiVersion: v1
kind: Service
metadata: { name: meridian }
spec:
  clusterIP: None
  # A node is ready only once it has found its peers.
  publishNotReadyAddresses: true
  selector: { app: meridian }
  ports:
    - { name: api, port: 7500 }
    - { name: http, port: 7502 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: meridian }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: meridian } }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: meridian }
spec:
  serviceName: meridian
  replicas: 3
  podManagementPolicy: Parallel
  # A ready node may still be catching up. Delete each pod yourself, after `meridian status --wait whole`.
  updateStrategy: { type: OnDelete }
  selector: { matchLabels: { app: meridian } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOncePod]
        resources: { requests: { storage: 200Gi } }
  template:
    metadata: { labels: { app: meridian } }
    spec:
      # Its variables would begin with MERIDIAN_, as the binary's own do.
      enableServiceLinks: false
      securityContext: { runAsNonRoot: true, fsGroup: 7500, fsGroupChangePolicy: OnRootMismatch }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: { matchLabels: { app: meridian } }
      initContainers:
        # Never format here. A node whose volume is empty must be refilled by its peers.
        - name: setup
          image: meridian
          command: [sh, -c, "until test -e set-up; do sleep 1; done"]
          volumeMounts: &data [{ name: data, mountPath: /var/lib/meridian }]
      containers:
        - name: node
          image: meridian
          command: [sh, -c, 'exec meridian node --name "node${HOSTNAME##*-}"']
          resources: { requests: { cpu: "4", memory: 16Gi }, limits: { memory: 16Gi } }
          readinessProbe: { httpGet: { path: /readyz, port: 7502 }, periodSeconds: 2, timeoutSeconds: 3 }
          # The port opens only when the log has been read.
          startupProbe: { httpGet: { path: /livez, port: 7502 }, failureThreshold: 360 }
          livenessProbe: { httpGet: { path: /livez, port: 7502 }, failureThreshold: 6, timeoutSeconds: 5 }
          volumeMounts: *data
        - name: master
          image: meridian
          command: [sh, -c, 'exec meridian master --name "master${HOSTNAME##*-}"']
          resources: { requests: { cpu: 100m, memory: 64Mi } }
          volumeMounts: *data
