# For up to about a hundred requests a second: helm install … --values deploy/chart/values-small.yaml
# The trusted roles request 5 cores in all, and not 20. Each may still use more in a burst, if its host has them to spare.
gateway:
  resources:
    requests: {cpu: 1}
scheduler:
  cpuRequest: 500m
sealer:
  cores: 2
  cpuRequest: 1
