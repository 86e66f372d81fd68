# Objects of the custom resources that kinds.yaml defines.
apiVersion: v1
kind: List
items:
- {apiVersion: example.com/v1, kind: Plain, metadata: {name: p, namespace: zoo}, big: 9007199254740993, half: 0.5, nested: {metadata: {resourceVersion: "7"}}}
- {apiVersion: example.k8s.io/v1, kind: Global, metadata: {name: g}, text: "<é>"}
- {apiVersion: example.com/v2, kind: Shifty, metadata: {name: s, namespace: zoo}, size: 3}
