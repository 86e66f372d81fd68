package kubelet

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	authenticationv1 "k8s.io/api/authentication/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/tools/cache"
	"k8s.io/client-go/util/workqueue"
)

// Kubelet registers a node, keeps its lease, and reports each pod that is bound to it as running.
type Kubelet struct {
	client kubernetes.Interface
	node   string
	queue  workqueue.TypedRateLimitingInterface[string]
	pods   cache.SharedInformer

	mutex sync.Mutex
	// mounted holds an informer by RESOURCE/NAMESPACE/NAME for each config map and secret that a pod has used.
	mounted map[string]cache.SharedInformer
}

// Start runs a kubelet until ctx ends.
func Start(ctx context.Context, client kubernetes.Interface, node string) *Kubelet {
	retries := workqueue.NewTypedItemExponentialFailureRateLimiter[string](20*time.Millisecond, time.Second)
	k := &Kubelet{client: client, node: node, queue: workqueue.NewTypedRateLimitingQueue(retries), mounted: map[string]cache.SharedInformer{}}
	context.AfterFunc(ctx, k.queue.ShutDown)
	standing := Standing(client, node)
	k.pods = follow(ctx, standing[0])
	for _, subscription := range standing[1:] {
		follow(ctx, subscription)
	}
	enqueue := func(pod any) { k.queue.Add(cache.MetaObjectToName(pod.(*corev1.Pod)).String()) }
	_, _ = k.pods.AddEventHandler(cache.ResourceEventHandlerFuncs{AddFunc: enqueue, UpdateFunc: func(_, pod any) { enqueue(pod) }})
	go k.register(ctx)
	for range 4 {
		go k.work(ctx)
	}
	return k
}

func follow(ctx context.Context, subscription Subscription) cache.SharedInformer {
	informer := cache.NewSharedInformer(subscription.Source, subscription.Example, 0)
	go informer.RunWithContext(ctx)
	return informer
}

// Pods are those that the kubelet believes to be its own.
func (k *Kubelet) Pods() (pods []*corev1.Pod) {
	for _, pod := range k.pods.GetStore().List() {
		pods = append(pods, pod.(*corev1.Pod))
	}
	return pods
}

// Mounted is the kubelet's copy of a config map or secret, by RESOURCE/NAMESPACE/NAME, or nil if it has none.
func (k *Kubelet) Mounted(id string) any {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if informer := k.mounted[id]; informer != nil {
		for _, only := range informer.GetStore().List() {
			return only
		}
	}
	return nil
}

func (k *Kubelet) register(ctx context.Context) {
	lease := Lease{Client: k.client, Node: k.node}
	_ = wait.PollUntilContextCancel(ctx, time.Second, true, func(ctx context.Context) (bool, error) {
		_, err := k.client.CoreV1().Nodes().Create(ctx, NewNode(k.node), metav1.CreateOptions{})
		return (err == nil || errors.IsAlreadyExists(err)) && lease.Renew(ctx) == nil, nil
	})
	lease.Keep(ctx)
}

func (k *Kubelet) work(ctx context.Context) {
	for key, stopped := k.queue.Get(); !stopped; key, stopped = k.queue.Get() {
		if pod, exists, _ := k.pods.GetStore().GetByKey(key); exists && k.sync(ctx, pod.(*corev1.Pod).DeepCopy()) != nil {
			k.queue.AddRateLimited(key)
		} else {
			k.queue.Forget(key)
		}
		k.queue.Done(key)
	}
}

// addresses numbers the pods of all kubelets in this process.
var addresses atomic.Uint32

func (k *Kubelet) sync(ctx context.Context, pod *corev1.Pod) error {
	core := k.client.CoreV1()
	if pod.DeletionTimestamp != nil {
		now := metav1.DeleteOptions{GracePeriodSeconds: new(int64(0)), Preconditions: metav1.NewUIDPreconditions(string(pod.UID))}
		return core.Pods(pod.Namespace).Delete(ctx, pod.Name, now)
	}
	if pod.Status.Phase == corev1.PodRunning {
		return nil
	}
	if err := k.mount(ctx, pod); err != nil {
		return err
	}
	boundToPod := &authenticationv1.BoundObjectReference{APIVersion: "v1", Kind: "Pod", Name: pod.Name, UID: pod.UID}
	token := &authenticationv1.TokenRequest{Spec: authenticationv1.TokenRequestSpec{BoundObjectRef: boundToPod}}
	if _, err := core.ServiceAccounts(pod.Namespace).CreateToken(ctx, pod.Spec.ServiceAccountName, token, metav1.CreateOptions{}); err != nil {
		return err
	}
	address := addresses.Add(1)
	pod.Status.Phase, pod.Status.PodIP = corev1.PodRunning, fmt.Sprintf("10.244.%d.%d", address/250%256, address%250+1)
	pod.Status.Conditions = append(pod.Status.Conditions, corev1.PodCondition{Type: corev1.PodReady, Status: "True", LastTransitionTime: metav1.Now()})
	_, err := core.Pods(pod.Namespace).UpdateStatus(ctx, pod, metav1.UpdateOptions{})
	return err
}

// mount watches each config map and secret among the pod's volumes, and fails until all of them have arrived.
func (k *Kubelet) mount(ctx context.Context, pod *corev1.Pod) (err error) {
	var configMaps, secrets []string
	for _, volume := range pod.Spec.Volumes {
		switch {
		case volume.ConfigMap != nil:
			configMaps = append(configMaps, volume.ConfigMap.Name)
		case volume.Secret != nil:
			secrets = append(secrets, volume.Secret.SecretName)
		case volume.Projected != nil:
			for _, source := range volume.Projected.Sources {
				if source.ConfigMap != nil {
					configMaps = append(configMaps, source.ConfigMap.Name)
				}
			}
		}
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, subscription := range Mounted(k.client, pod.Namespace, configMaps, secrets) {
		id := subscription.Resource + "/" + subscription.Key
		if k.mounted[id] == nil {
			k.mounted[id] = follow(ctx, subscription)
		}
		if len(k.mounted[id].GetStore().ListKeys()) == 0 {
			err = fmt.Errorf("%s has not arrived", id)
		}
	}
	return err
}
