# Built from deploy/Dockerfile.
image: meridian
# The pods. Raise it after `meridian add-node`, and lower it only after `meridian drain` has ended.
nodes: 3
# A Secret with each pod's host file, under the pod's name. The default is the release's name and "-hosts".
hostFiles: ""
# Only for a new cluster. Each pod formats its empty volume, and none starts a node until this is false again.
format: false
# The nodes' first port, as in the cluster file.
port: 7500
storage:
  size: 200Gi
  className: ""
resources:
  requests: { cpu: "4", memory: 16Gi }
  limits: { memory: 16Gi }
# Such as MERIDIAN_ARCHIVE and the variables of S3.
env: []
serviceAccountName: ""
nodeSelector: {}
tolerations: []
