apiVersion: v2
name: meridian
description: The nodes of a Meridian cluster, in one region. docs/deploy.md has the steps.
version: 0.6.0
appVersion: 0.6.0
kubeVersion: ">=1.29.0-0"
