# For up to about a hundred requests a second at the default target: helm install … --values deploy/chart/values-small.yaml
# The trusted roles request 2 cores in all, and not 20. That is over twice what each used at 35 a second (journal/small-roles.md).
# Each may use more in a burst, if its host has cores to spare: a gateway one, and the others two.
# For a target of 1 s, leave the sealers as they are.
gateway:
  resources:
    requests: {cpu: 250m}
scheduler:
  cpuRequest: 250m
sealer:
  cores: 2
  cpuRequest: 500m
