// Command controller is a scheduler: it reads unassigned pods from a cache,
// and assigns each to a node with a conditional write to the store.
//
//	go run ./controller -kubeconfig ../tidemark-data/kubeconfig -store http://127.0.0.1:7400
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/tools/cache"
	"k8s.io/client-go/tools/clientcmd"
)

func main() {
	kubeconfig := flag.String("kubeconfig", "", "the file that `tidemark up` wrote")
	endpoints := flag.String("store", "http://127.0.0.1:7400", "the stores' URLs, comma-separated")
	nodeList := flag.String("nodes", "node-1,node-2", "the nodes to choose from")
	flag.Parse()
	config, err := clientcmd.BuildConfigFromFlags("", *kubeconfig)
	if err != nil {
		log.Fatal(err)
	}
	store, err := etcd.NewFromURLs(strings.Split(*endpoints, ","))
	if err != nil {
		log.Fatal(err)
	}

	nodes := strings.Split(*nodeList, ",")
	schedule := func(pod any) {
		if err := assign(store, pod.(*corev1.Pod).DeepCopy(), nodes[rand.IntN(len(nodes))]); err != nil {
			log.Print(err)
		}
	}
	api := kubernetes.NewForConfigOrDie(config).CoreV1().RESTClient()
	_, informer := cache.NewInformerWithOptions(cache.InformerOptions{
		ObjectType:    &corev1.Pod{},
		ListerWatcher: cache.NewListWatchFromClient(api, "pods", "", fields.OneTermEqualSelector("spec.nodeName", "")),
		Handler:       cache.ResourceEventHandlerFuncs{AddFunc: schedule, UpdateFunc: func(_, pod any) { schedule(pod) }},
		// Offers pods again whose write failed.
		ResyncPeriod: 10 * time.Second,
	})
	informer.RunWithContext(context.Background())
}

// assign writes the pod only if nobody has changed it since it was read:
// an object's resourceVersion is its key's revision in the store.
func assign(store *etcd.Client, pod *corev1.Pod, node string) error {
	revision, err := strconv.ParseInt(pod.ResourceVersion, 10, 64)
	if err != nil {
		return err
	}
	pod.APIVersion, pod.Kind, pod.ResourceVersion, pod.Spec.NodeName = "v1", "Pod", "", node
	value, err := json.Marshal(pod)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	key := "/registry/pods/" + pod.Namespace + "/" + pod.Name
	result, err := store.Txn(ctx).If(etcd.Compare(etcd.ModRevision(key), "=", revision)).Then(etcd.OpPut(key, string(value))).Commit()
	if err == nil && result.Succeeded {
		fmt.Printf("assigned %s/%s to %s\n", pod.Namespace, pod.Name, node)
	}
	return err
}
