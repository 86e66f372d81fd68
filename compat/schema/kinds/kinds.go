// Package kinds says which of Kubernetes' Go types the schema table covers.
package kinds

import (
	"cmp"
	"reflect"
	"slices"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/client-go/kubernetes/scheme"
)

// Versions that Kubernetes stopped serving before this release are left out.
const oldestMinor = 32

// Kind is one version of a kind that can be listed.
type Kind struct {
	schema.GroupVersionKind
	Type reflect.Type
}

// All returns the kinds in a fixed order.
func All() []Kind {
	var all []Kind
	for gvk, goType := range scheme.Scheme.AllKnownTypes() {
		object := reflect.New(goType).Interface()
		_, hasMetadata := object.(metav1.Object)
		hasList := scheme.Scheme.Recognizes(gvk.GroupVersion().WithKind(gvk.Kind + "List"))
		if hasMetadata && hasList && gvk.Version != runtime.APIVersionInternal && !isRetired(object) {
			all = append(all, Kind{gvk, goType})
		}
	}
	slices.SortFunc(all, func(a, b Kind) int { return cmp.Compare(a.String(), b.String()) })
	return all
}

func isRetired(object any) bool {
	lifecycle, ok := object.(interface{ APILifecycleRemoved() (int, int) })
	if !ok {
		return false
	}
	_, minor := lifecycle.APILifecycleRemoved()
	return minor <= oldestMinor
}
