package kubelet

import (
	"context"
	"math/rand/v2"
	"time"

	coordinationv1 "k8s.io/api/coordination/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"
)

// NewNode is the object with which a healthy kubelet registers.
func NewNode(name string) *corev1.Node {
	room := corev1.ResourceList{"cpu": resource.MustParse("64"), "memory": resource.MustParse("256Gi"), "pods": resource.MustParse("250")}
	return &corev1.Node{
		ObjectMeta: metav1.ObjectMeta{Name: name, Labels: map[string]string{corev1.LabelHostname: name, corev1.LabelOSStable: "linux"}},
		Status: corev1.NodeStatus{
			Capacity: room, Allocatable: room,
			Conditions: []corev1.NodeCondition{{
				Type: corev1.NodeReady, Status: corev1.ConditionTrue, Reason: "KubeletReady",
				LastHeartbeatTime: metav1.Now(), LastTransitionTime: metav1.Now(),
			}},
		},
	}
}

// Lease is a node's lease, which is how the control plane knows that the node is alive.
type Lease struct {
	Client kubernetes.Interface
	Node   string
	// OnFailure, if set, is told of each of Keep's renewals that fails.
	OnFailure func()
	// last is nil until the first renewal, and after one that failed.
	last *coordinationv1.Lease
}

// Renew writes the lease. Like a kubelet, it reads the lease first only if it does not know its last version.
func (l *Lease) Renew(ctx context.Context) (err error) {
	leases := l.Client.CoordinationV1().Leases(corev1.NamespaceNodeLease)
	lease := l.last
	l.last = nil
	if lease == nil {
		if lease, err = leases.Get(ctx, l.Node, metav1.GetOptions{}); errors.IsNotFound(err) {
			lease, err = leases.Create(ctx, &coordinationv1.Lease{ObjectMeta: metav1.ObjectMeta{Name: l.Node}}, metav1.CreateOptions{})
		}
		if err != nil {
			return err
		}
	}
	lease.Spec = coordinationv1.LeaseSpec{HolderIdentity: &l.Node, LeaseDurationSeconds: new(int32(40)), RenewTime: new(metav1.NowMicro())}
	if lease, err = leases.Update(ctx, lease, metav1.UpdateOptions{}); err == nil {
		l.last = lease
	}
	return err
}

// Keep renews the lease every ten seconds until ctx ends. Nodes do not start in step, so the first wait is random.
func (l *Lease) Keep(ctx context.Context) {
	const interval = 10 * time.Second
	for wait := rand.N(interval); ; wait = interval {
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
			// A lease outlasts three failed renewals.
			if l.Renew(ctx) != nil && l.OnFailure != nil {
				l.OnFailure()
			}
		}
	}
}
