// Package kubernetes is empty. Its module exists so that compat/install can build kube-apiserver,
// kube-controller-manager and kube-scheduler from their published source, which go.mod lists as tools.
package kubernetes
