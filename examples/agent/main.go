// Command agent sends one node's heartbeats, and reports that the tasks assigned to it are running.
// It needs only that node's certificate.
//
//	go run ./agent -kubeconfig FILE -node worker-1
package main

import (
	"context"
	"flag"
	"log"
	"time"

	coordinationv1 "k8s.io/api/coordination/v1"
	"k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/api/meta"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/klog/v2"
	ctrl "sigs.k8s.io/controller-runtime"
	"sigs.k8s.io/controller-runtime/pkg/cache"
	"sigs.k8s.io/controller-runtime/pkg/client"
	metrics "sigs.k8s.io/controller-runtime/pkg/metrics/server"

	"tidemark/examples/api"
)

func main() {
	node := flag.String("node", "worker-1", "this agent's node")
	leaseSeconds := flag.Int("lease-seconds", 20, "how long each heartbeat counts")
	flag.Parse()
	ctrl.SetLogger(klog.Background())
	manager, err := ctrl.NewManager(ctrl.GetConfigOrDie(), ctrl.Options{
		// A node may list and watch only its own tasks.
		Cache:   cache.Options{DefaultFieldSelector: fields.OneTermEqualSelector("spec.node", *node)},
		Metrics: metrics.Options{BindAddress: "0"},
	})
	if err != nil {
		log.Fatal(err)
	}
	self := agent{manager.GetClient(), *node, int32(*leaseSeconds)}
	if err := ctrl.NewControllerManagedBy(manager).For(&api.Task{}).Complete(self); err != nil {
		log.Fatal(err)
	}
	ctx := ctrl.SetupSignalHandler()
	go wait.UntilWithContext(ctx, self.sendHeartbeat, time.Duration(*leaseSeconds)*time.Second/4)
	if err := manager.Start(ctx); err != nil {
		log.Fatal(err)
	}
}

type agent struct {
	client.Client
	node         string
	leaseSeconds int32
}

func (a agent) Reconcile(ctx context.Context, request ctrl.Request) (ctrl.Result, error) {
	var task api.Task
	if err := a.Get(ctx, request.NamespacedName, &task); errors.IsNotFound(err) {
		// It was deleted, or has moved to another node.
		log.Print("stop ", request)
		return ctrl.Result{}, nil
	} else if err != nil {
		return ctrl.Result{}, err
	}
	running := metav1.Condition{
		Type: "Running", Status: metav1.ConditionTrue, Reason: "Started", Message: "on " + a.node,
		ObservedGeneration: task.Generation,
	}
	if !meta.SetStatusCondition(&task.Status.Conditions, running) {
		return ctrl.Result{}, nil
	}
	log.Print("run ", request, " with ", task.Spec.Image)
	return ctrl.Result{}, a.Status().Update(ctx, &task)
}

func (a agent) sendHeartbeat(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(a.leaseSeconds)*time.Second/2)
	defer cancel()
	lease := &coordinationv1.Lease{
		ObjectMeta: metav1.ObjectMeta{Namespace: api.HeartbeatNamespace, Name: a.node},
		Spec:       coordinationv1.LeaseSpec{HolderIdentity: &a.node, LeaseDurationSeconds: &a.leaseSeconds, RenewTime: new(metav1.NowMicro())},
	}
	err := a.Patch(ctx, lease, client.Merge)
	if errors.IsNotFound(err) {
		err = a.Create(ctx, lease)
	}
	if err != nil {
		log.Print("heartbeat: ", err)
	}
}
