# The caches alone, for any release of Kubernetes. First make their certificate:
#   tidemark certs --dir deploy/kubernetes/cache/pki --cache tidemark=tidemark.tidemark.svc
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [deployment.yaml, permissions.yaml]
images:
  # Put in the registry that you have pushed deploy/Containerfile's image to.
  - {name: tidemark, newName: localhost/tidemark}
# The caches reload a renewed certificate, and need no restart.
generatorOptions: {disableNameSuffixHash: true}
secretGenerator:
  - {name: tidemark, namespace: tidemark, files: [pki/ca.crt, pki/tidemark.crt, pki/tidemark.key]}
# What ../label.yaml tells a pod.
configMapGenerator:
  - {name: tidemark, namespace: tidemark, files: [pki/ca.crt], literals: [host=tidemark.tidemark.svc, port=443]}
