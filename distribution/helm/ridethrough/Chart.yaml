apiVersion: v2
name: ridethrough
description: A Ridethrough cluster with one rack in each zone. No kubelet has run it yet.
type: application
version: 0.1.0
kubeVersion: ">=1.25.0-0"
