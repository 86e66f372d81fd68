# Caches inside a managed cluster, and the label that points a pod at them. See docs/managed-kubernetes.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [cache, label.yaml]
