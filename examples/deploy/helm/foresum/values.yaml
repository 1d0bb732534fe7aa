# docs/operations/kubernetes.md says how to make the image and the secrets.

image: foresum:0.7.0
imagePullSecrets: []

coordinators:
  # 1, 3 or 5. To change it later, back up and restore into a new release.
  count: 3
  planners: 2
  storage: 64Gi
  storageClass: ""
  resources:
    requests: {cpu: "4", memory: 8Gi}
  nodeSelector: {}
  tolerations: []

workers:
  # Each uses one core.
  count: 4
  # Synopses take up to half of the tables' bytes, over all workers.
  storage: 100Gi
  storageClass: ""
  # A worker keeps within its container's memory limit.
  resources:
    requests: {cpu: "1", memory: 4Gi}
    limits: {memory: 4Gi}
  nodeSelector: {}
  tolerations: []
  # For S3: [{secretRef: {name: s3-keys}}], with AWS_ACCESS_KEY_ID and the like.
  envFrom: []
  serviceAccountName: default
  # For tables on a shared file system.
  volumes: []
  volumeMounts: []

# The end of foresum.toml, such as a [limits] section.
settings: ""
