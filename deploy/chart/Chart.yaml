apiVersion: v2
name: sliceproof
description: Gateways and provers of a sliceproof network, on PostgreSQL and S3
type: application
version: 0.3.1
appVersion: 0.3.1
# The gateways' StatefulSet counts from 1, which became stable in 1.31.
kubeVersion: ">=1.31.0-0"
