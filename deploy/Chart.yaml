# This directory is also a Helm chart, so that its templates can read the plain manifests beside them.
# See docs/managed-kubernetes.md.
apiVersion: v2
name: tidemark
description: Watch caches that take the lists and watches of pods off a managed cluster's kube-apiserver
version: 0.8.0
kubeVersion: ">= 1.29.0-0"
