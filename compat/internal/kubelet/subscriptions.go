// Package kubelet simulates a node: it makes the requests that a kubelet makes, and runs no containers.
package kubelet

import (
	"context"

	corev1 "k8s.io/api/core/v1"
	discoveryv1 "k8s.io/api/discovery/v1"
	networkingv1 "k8s.io/api/networking/v1"
	nodev1 "k8s.io/api/node/v1"
	storagev1 "k8s.io/api/storage/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/cache"

	"tidemark/compat/internal/pki"
)

// Certificate issues the certificate by which the node authorizer knows a node.
func Certificate(authority *pki.Authority, node string) pki.Pair {
	return authority.Client("system:node:"+node, "system:nodes")
}

// NewClient gives config a kubelet's default settings, and connects with it.
func NewClient(config *rest.Config) *kubernetes.Clientset {
	config.ContentType, config.QPS, config.Burst = runtime.ContentTypeProtobuf, 50, 100
	return kubernetes.NewForConfigOrDie(config)
}

// Subscription is something that an informer can list and watch.
type Subscription struct {
	Resource string
	// Key is set if the subscription is to one object: NAMESPACE/NAME, or NAME.
	Key     string
	Source  cache.ListerWatcher
	Example runtime.Object
}

// Pods is the subscription to the pods that a field selector matches.
func Pods(client kubernetes.Interface, fields string) Subscription {
	return Subscription{"pods", "", source(client.CoreV1().Pods(""), fields), &corev1.Pod{}}
}

// Standing lists what a kubelet watches for as long as it runs. Its pods come first.
func Standing(client kubernetes.Interface, node string) []Subscription {
	return []Subscription{
		Pods(client, "spec.nodeName="+node),
		{"nodes", node, source(client.CoreV1().Nodes(), "metadata.name="+node), &corev1.Node{}},
		{"services", "", source(client.CoreV1().Services(""), "spec.clusterIP!=None"), &corev1.Service{}},
		{"csidrivers", "", source(client.StorageV1().CSIDrivers(), ""), &storagev1.CSIDriver{}},
		{"runtimeclasses", "", source(client.NodeV1().RuntimeClasses(), ""), &nodev1.RuntimeClass{}},
	}
}

// Proxying lists what a node's kube-proxy watches.
func Proxying(client kubernetes.Interface, node string) []Subscription {
	const ownServices = "!service.kubernetes.io/service-proxy-name"
	return []Subscription{
		{"services", "", labelled(client.CoreV1().Services(""), ownServices, "spec.clusterIP!=None"), &corev1.Service{}},
		{"endpointslices", "", labelled(client.DiscoveryV1().EndpointSlices(""), "!service.kubernetes.io/headless", ""), &discoveryv1.EndpointSlice{}},
		{"servicecidrs", "", source(client.NetworkingV1().ServiceCIDRs(), ""), &networkingv1.ServiceCIDR{}},
		{"nodes", node, source(client.CoreV1().Nodes(), "metadata.name="+node), &corev1.Node{}},
	}
}

// Mounted lists what a kubelet watches while one of its pods uses these config maps and secrets.
func Mounted(client kubernetes.Interface, namespace string, configMaps, secrets []string) (all []Subscription) {
	for _, name := range configMaps {
		one := source(client.CoreV1().ConfigMaps(namespace), "metadata.name="+name)
		all = append(all, Subscription{"configmaps", namespace + "/" + name, one, &corev1.ConfigMap{}})
	}
	for _, name := range secrets {
		one := source(client.CoreV1().Secrets(namespace), "metadata.name="+name)
		all = append(all, Subscription{"secrets", namespace + "/" + name, one, &corev1.Secret{}})
	}
	return all
}

type typedClient[List runtime.Object] interface {
	List(context.Context, metav1.ListOptions) (List, error)
	Watch(context.Context, metav1.ListOptions) (watch.Interface, error)
}

func source[List runtime.Object](client typedClient[List], fields string) cache.ListerWatcher {
	return labelled(client, "", fields)
}

func labelled[List runtime.Object](client typedClient[List], labels, fields string) cache.ListerWatcher {
	return &cache.ListWatch{
		ListWithContextFunc: func(ctx context.Context, options metav1.ListOptions) (runtime.Object, error) {
			options.LabelSelector, options.FieldSelector = labels, fields
			return client.List(ctx, options)
		},
		WatchFuncWithContext: func(ctx context.Context, options metav1.ListOptions) (watch.Interface, error) {
			options.LabelSelector, options.FieldSelector = labels, fields
			return client.Watch(ctx, options)
		},
	}
}
