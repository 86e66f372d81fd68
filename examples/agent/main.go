// Command agent is a node agent: it follows the pods assigned to one node, with a stock informer.
//
//	go run ./agent -kubeconfig ../tidemark-data/kubeconfig -node node-1
package main

import (
	"context"
	"flag"
	"fmt"
	"log"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/tools/cache"
	"k8s.io/client-go/tools/clientcmd"
)

func main() {
	kubeconfig := flag.String("kubeconfig", "", "the file that `tidemark up` wrote")
	node := flag.String("node", "node-1", "this agent's node")
	flag.Parse()
	config, err := clientcmd.BuildConfigFromFlags("", *kubeconfig)
	if err != nil {
		log.Fatal(err)
	}

	api := kubernetes.NewForConfigOrDie(config).CoreV1().RESTClient()
	_, informer := cache.NewInformerWithOptions(cache.InformerOptions{
		ObjectType: &corev1.Pod{},
		// The cache indexes this field, so the agent costs only what its own pods do.
		ListerWatcher: cache.NewListWatchFromClient(api, "pods", "", fields.OneTermEqualSelector("spec.nodeName", *node)),
		Handler: cache.ResourceEventHandlerFuncs{
			AddFunc:    func(pod any) { report("start", pod) },
			UpdateFunc: func(_, pod any) { report("update", pod) },
			DeleteFunc: func(pod any) { report("stop", pod) },
		},
	})
	informer.RunWithContext(context.Background())
}

func report(action string, pod any) {
	name, _ := cache.DeletionHandlingObjectToName(pod)
	fmt.Println(action, name)
}
