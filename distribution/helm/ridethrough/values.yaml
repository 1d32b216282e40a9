# Required: an image built from docker/Dockerfile.
image: ""

# Required: a Secret with the files of `ridethrough credentials create`. Its --hosts must include
# *.RELEASE-nodes.NAMESPACE.svc, and the name by which clients reach the gateways.
credentialsSecret: ""

# Required: the values of zoneLabel. Each zone is a rack with one broker. Do not reorder them later.
zones: []
zoneLabel: topology.kubernetes.io/zone

# How many zones may be lost at once: 1 needs three zones, and 2 needs five.
faultTolerance: 1

broker:
  storageSize: 200Gi
  # Empty for the default class. It must bind volumes with WaitForFirstConsumer.
  storageClass: ""
  javaOptions: ""
  resources:
    requests: {cpu: "2", memory: 4Gi}
    limits: {memory: 4Gi}

# The heap of a gateway or worker is half of its memory limit.
gateway:
  replicasPerZone: 1
  serviceType: ClusterIP
  # A volume for the revoked tokens, which the restore of the brokers must leave as it is.
  storageSize: 1Gi
  storageClass: ""
  javaOptions: ""
  resources:
    requests: {cpu: "2", memory: 6Gi}
    limits: {memory: 6Gi}

worker:
  replicasPerZone: 2
  javaOptions: ""
  resources:
    requests: {cpu: "1", memory: 4Gi}
    limits: {memory: 4Gi}
