// Command follower follows all pods with one of Go's client libraries, at its default settings,
// and prints what it learns in the form that suite/followers_test.go reads.
//
//	KUBECONFIG=FILE follower informer|metadata|controller-runtime
package main

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"os"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/informers"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/metadata"
	"k8s.io/client-go/metadata/metadatainformer"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/cache"
	"k8s.io/client-go/tools/clientcmd"
	runtimecache "sigs.k8s.io/controller-runtime/pkg/cache"
)

var printer = cache.ResourceEventHandlerFuncs{
	AddFunc:    printSet,
	UpdateFunc: func(_, object any) { printSet(object) },
	DeleteFunc: func(object any) { fmt.Println("delete", must(cache.DeletionHandlingObjectToName(object))) },
}

func printSet(object any) {
	pod := object.(metav1.Object)
	fmt.Println("set", cache.MetaObjectToName(pod), pod.GetResourceVersion(), pod.GetLabels()["step"], len(pod.GetAnnotations()["padding"]))
}

// requestPrinter lets the test see which way the library took.
type requestPrinter struct{ http.RoundTripper }

func (p requestPrinter) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := p.RoundTripper.RoundTrip(request)
	if err == nil {
		fmt.Printf("request %s %s gzip=%t\n", request.URL.RequestURI(), response.Proto, response.Uncompressed)
	}
	return response, err
}

func main() {
	config := must(clientcmd.BuildConfigFromFlags("", os.Getenv("KUBECONFIG")))
	config.Wrap(func(next http.RoundTripper) http.RoundTripper { return requestPrinter{next} })
	follow(context.Background(), config, os.Args[1])
}

func follow(ctx context.Context, config *rest.Config, library string) {
	var informer cache.SharedIndexInformer
	switch library {
	case "informer":
		informer = informers.NewSharedInformerFactory(kubernetes.NewForConfigOrDie(config), 0).Core().V1().Pods().Informer()
	case "metadata":
		factory := metadatainformer.NewSharedInformerFactory(metadata.NewForConfigOrDie(config), 0)
		informer = factory.ForResource(corev1.SchemeGroupVersion.WithResource("pods")).Informer()
	case "controller-runtime":
		objects := must(runtimecache.New(config, runtimecache.Options{}))
		must(must(objects.GetInformer(ctx, &corev1.Pod{})).AddEventHandler(printer))
		log.Fatal(objects.Start(ctx))
	default:
		log.Fatalf("unknown library %q", library)
	}
	must(informer.AddEventHandler(printer))
	informer.RunWithContext(ctx)
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
