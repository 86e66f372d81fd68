# Sends the pods that use the `kubernetes` Service to the caches' balancer. Put in your own addresses. Apply it
# before you give the kube-apiservers --endpoint-reconciler-type=none, and again afterwards. See docs/kubernetes.md.
#
# kube-proxy reads only the slices, and only their ready endpoints. kube-apiserver leaves this slice alone, so the
# Service keeps an endpoint when the last kube-apiserver takes its own away.
apiVersion: discovery.k8s.io/v1
kind: EndpointSlice
metadata:
  name: kubernetes-balancer
  namespace: default
  labels: {kubernetes.io/service-name: kubernetes}
addressType: IPv4
ports: [{name: https, port: 6443}]
endpoints:
  - {addresses: [10.0.0.10], conditions: {ready: true}}
---
# Prometheus finds the kube-apiservers through this Service. It scrapes endpoints that are not ready, too.
# A kube-apiserver without that flag overwrites this slice, and the object below.
apiVersion: discovery.k8s.io/v1
kind: EndpointSlice
metadata:
  name: kubernetes
  namespace: default
  labels: {kubernetes.io/service-name: kubernetes}
addressType: IPv4
ports: [{name: https, port: 6443}]
endpoints:
  - {addresses: [10.0.0.1], conditions: {ready: false, serving: false}}
  - {addresses: [10.0.0.2], conditions: {ready: false, serving: false}}
  - {addresses: [10.0.0.3], conditions: {ready: false, serving: false}}
---
# Most scrape configurations read this older object instead.
apiVersion: v1
kind: Endpoints
metadata:
  name: kubernetes
  namespace: default
  labels: {endpointslice.kubernetes.io/skip-mirror: "true"}
subsets:
  - addresses: [{ip: 10.0.0.1}, {ip: 10.0.0.2}, {ip: 10.0.0.3}]
    ports: [{name: https, port: 6443}]
