# docs/guides/kubernetes.md says how to install this chart. No key or password is ever a value.

image:
  repository: localhost/sliceproof
  # The default is the chart's appVersion.
  tag: ""
  pullPolicy: IfNotPresent
  pullSecrets: []

# debug, info, warn or error.
logLevel: info
# The seconds that your hosts give a pod when they shut down, from 10 to 30. GKE on AWS and Azure gives 15. Provers need no more than 15.
noticeSeconds: 30

gateway:
  # This must be the number that was given to `sliceproof init --gateways`.
  count: 2
  # A Secret whose keys become the environment of the gateways and the schedulers: PGPASSWORD, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
  storageSecret: sliceproof-storage
  # A Secret whose ca.crt has the authorities of the database's certificate, if they are not public ones. RDS's are not.
  databaseCA: ""
  # A ServiceAccount of yours for the gateways and the schedulers, such as one that has an IAM role. The other roles never get it.
  serviceAccountName: ""
  # A Secret of type kubernetes.io/tls, with the certificate that tenants see. It must name the
  # host that was given to `sliceproof init --public-url`.
  tlsSecret: sliceproof-tls
  service:
    type: ClusterIP
    port: 8440
    annotations: {}
    # Local keeps the callers' addresses, by which a gateway tells a flood's connections from others. It is the default for a
    # LoadBalancer. A NodePort's is Cluster, since under Local only the gateways' own hosts answer.
    externalTrafficPolicy: ""
  # A gateway uses as many cores as it requests, rounded up.
  resources:
    requests: {cpu: 4, memory: 3Gi}
    limits: {memory: 3Gi}
  # GOMEMLIMIT, if not the default of 1600MiB. Keep it 448 MiB or more below the limit above.
  heapLimit: ""
  nodeSelector: {}
  tolerations: []

scheduler:
  # This must be the number that was given to `sliceproof init --schedulers`. One is elected, and the others stand by.
  count: 2
  cores: 2
  # What it requests, if less than the cores that it may use.
  cpuRequest: ""
  memory: 2Gi
  # GOMEMLIMIT, if not the default of 1600MiB. Each 1600MiB allows about 16,000 bulk lines a second. Keep it a fifth below the memory above.
  heapLimit: ""
  nodeSelector: {}
  tolerations: []

sealer:
  # The folder must have this many, from `sliceproof init --sealers` and `sliceproof sealer add`.
  count: 2
  autoscaling:
    # This runs from min to count sealers, and needs an adapter that serves sliceproof_nodes_wanted as an external metric.
    # A load at a target of 1 s needs about ten times the sealers' time that one at 5 s does. It is off because few clusters have
    # that adapter. Turn it on if yours has, and the load varies. See journal/small-roles.md.
    enabled: false
    min: 2
  # A sealer makes one seal at a time for every two cores, and at most four.
  cores: 4
  # What it requests, if less than the cores that it may use.
  cpuRequest: ""
  memory: 4Gi
  # GOMEMLIMIT, if not the default of 2GiB. A model's file may have a fifth of it. Keep it 2 GiB below the memory above.
  heapLimit: ""
  nodeSelector: {}
  tolerations: []

prover:
  # Each prover requests this many cores and uses no more. It keeps within its memory by itself.
  cores: 4
  memory: 8Gi
  # The number of provers, unless autoscaling is enabled.
  count: 2
  autoscaling:
    # This needs an adapter that serves sliceproof_scheduler_provers_wanted as an external metric.
    # It lets the fleet follow the load: in one run it went from one prover to three at 1,000 requests a second, with none
    # refused or late. It is off because few clusters have that adapter. Turn it on if yours has, and the load varies. See
    # journal/kubernetes.md.
    enabled: false
    # Raise this for the bursts that you must not refuse, since a new prover takes a minute to come.
    min: 2
    max: 32
    # The most cores that the autoscaler will buy, in place of max. Bulk jobs are admitted against them, so your cluster must be able
    # to supply them. At 0 the schedulers go by `sliceproof init --max-prover-cores`, or else count only the present provers.
    maxCores: 0
    # The metric falls only after 90 s of less work. Provers are kept for this much longer.
    scaleDownSeconds: 0
  # How many provers may be evicted at once. The others must absorb their work.
  maxUnavailable: 10%
  nodeSelector: {}
  tolerations: []

monitoring:
  # A PodMonitor and a PrometheusRule, for the Prometheus Operator.
  # They give the alerts with no further setup, which is a gain that has no figure. It is off because the chart can't be
  # installed without the Operator's resource types. Turn it on if you run the Operator. See journal/kubernetes.md.
  operator: false
  # A ConfigMap with the dashboard, labelled for Grafana's sidecar.
  # It saves importing the dashboard by hand, which is a gain that has no figure. It is off because nothing else reads it.
  # Turn it on if your Grafana has the sidecar. It has no journal entry of its own; the chart's is journal/kubernetes.md.
  dashboard: false
  # Labels by which your Prometheus selects the first two.
  labels: {}
