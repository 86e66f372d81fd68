package fleet

import (
	"fmt"
	"math/rand/v2"

	corev1 "k8s.io/api/core/v1"
	discoveryv1 "k8s.io/api/discovery/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
)

// EndpointSlices describes one slice for each service. Most have a few endpoints, and some nearly a hundred.
type EndpointSlices struct {
	Seed     uint64
	Services int
}

// Prefix is where kube-apiserver keeps endpoint slices.
func (EndpointSlices) Prefix() string { return "/registry/endpointslices/" }

// Count lets any slice be deleted.
func (e EndpointSlices) Count() (all, permanent int) { return e.Services, 0 }

func (EndpointSlices) name(service int) string { return fmt.Sprintf("service-%05d", service) }

// Key is the slice's NAMESPACE/NAME.
func (e EndpointSlices) Key(service int) string {
	return metav1.NamespaceDefault + "/" + e.name(service)
}

// Keys lists the keys of all slices.
func (e EndpointSlices) Keys() (keys []string) {
	for service := range e.Services {
		keys = append(keys, e.Key(service))
	}
	return keys
}

// Object is the slice as its write number serial leaves it: each write makes another endpoint the one that is not ready.
func (e EndpointSlices) Object(service, serial int) Stored {
	random := rand.New(rand.NewPCG(e.Seed+2, uint64(service)))
	slice := &discoveryv1.EndpointSlice{
		TypeMeta: metav1.TypeMeta{Kind: "EndpointSlice", APIVersion: "discovery.k8s.io/v1"},
		ObjectMeta: metav1.ObjectMeta{
			Namespace: metav1.NamespaceDefault, Name: e.name(service), Generation: int64(serial),
			Labels: map[string]string{discoveryv1.LabelServiceName: e.name(service)},
		},
		AddressType: discoveryv1.AddressTypeIPv4,
		Ports:       []discoveryv1.EndpointPort{{Name: new("http"), Port: new(int32(8080)), Protocol: new(corev1.ProtocolTCP)}},
	}
	count := 1 + min(99, int(random.ExpFloat64()*10))
	for i := range count {
		slice.Endpoints = append(slice.Endpoints, discoveryv1.Endpoint{
			Addresses:  []string{fmt.Sprintf("100.%d.%d.%d", random.IntN(256), random.IntN(256), random.IntN(256))},
			Conditions: discoveryv1.EndpointConditions{Ready: new(i != serial%count), Serving: new(true), Terminating: new(false)},
			NodeName:   new(NodeName(random.IntN(5000))),
			TargetRef: &corev1.ObjectReference{
				Kind: "Pod", Namespace: metav1.NamespaceDefault, Name: fmt.Sprintf("%s-%08x", e.name(service), random.Uint32()),
				UID: types.UID(fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64())),
			},
		})
	}
	return slice
}
