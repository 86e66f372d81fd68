// Command scheduler assigns each task to a node that sends heartbeats, and moves it when they stop.
// Of several schedulers, one is elected to do so.
//
//	go run ./scheduler -kubeconfig FILE
package main

import (
	"context"
	"flag"
	"log"
	"math/rand/v2"
	"slices"
	"time"

	coordinationv1 "k8s.io/api/coordination/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/client-go/tools/events"
	"k8s.io/klog/v2"
	ctrl "sigs.k8s.io/controller-runtime"
	"sigs.k8s.io/controller-runtime/pkg/client"
	metrics "sigs.k8s.io/controller-runtime/pkg/metrics/server"

	"tidemark/examples/api"
)

// recheck is how often the scheduler looks at a task again, to see whether its node is alive.
const recheck = 2 * time.Second

func main() {
	ctrl.SetLogger(klog.Background())
	flag.Parse()
	manager, err := ctrl.NewManager(ctrl.GetConfigOrDie(), ctrl.Options{
		LeaderElection:                true,
		LeaderElectionID:              "scheduler",
		LeaderElectionNamespace:       "default",
		LeaderElectionReleaseOnCancel: true,
		Metrics:                       metrics.Options{BindAddress: "0"},
	})
	if err != nil {
		log.Fatal(err)
	}
	reconciler := scheduler{manager.GetClient(), manager.GetEventRecorder("scheduler")}
	if err := ctrl.NewControllerManagedBy(manager).For(&api.Task{}).Complete(reconciler); err != nil {
		log.Fatal(err)
	}
	if err := manager.Start(ctrl.SetupSignalHandler()); err != nil {
		log.Fatal(err)
	}
}

type scheduler struct {
	client.Client
	events events.EventRecorder
}

func (s scheduler) Reconcile(ctx context.Context, request ctrl.Request) (ctrl.Result, error) {
	var task api.Task
	if err := s.Get(ctx, request.NamespacedName, &task); err != nil {
		return ctrl.Result{}, client.IgnoreNotFound(err)
	}
	nodes, err := s.liveNodes(ctx)
	if err != nil {
		return ctrl.Result{}, err
	}
	if len(nodes) > 0 && !slices.Contains(nodes, task.Spec.Node) {
		task.Spec.Node = nodes[rand.IntN(len(nodes))]
		// This fails, and is tried again, if the task has changed since it was read.
		if err := s.Update(ctx, &task); err != nil {
			return ctrl.Result{}, err
		}
		s.events.Eventf(&task, nil, corev1.EventTypeNormal, "Scheduled", "Assign", "assigned to %s", task.Spec.Node)
		log.Printf("assigned %s to %s", request, task.Spec.Node)
	}
	return ctrl.Result{RequeueAfter: recheck}, nil
}

func (s scheduler) liveNodes(ctx context.Context) (nodes []string, err error) {
	var leases coordinationv1.LeaseList
	err = s.List(ctx, &leases, client.InNamespace(api.HeartbeatNamespace))
	for _, lease := range leases.Items {
		renewed, seconds := lease.Spec.RenewTime, lease.Spec.LeaseDurationSeconds
		if renewed != nil && seconds != nil && time.Since(renewed.Time) < time.Duration(*seconds)*time.Second {
			nodes = append(nodes, lease.Name)
		}
	}
	return nodes, err
}
