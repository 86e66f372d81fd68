package record

import (
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	utilruntime "k8s.io/apimachinery/pkg/util/runtime"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/fleet"
)

// CustomMaps are config maps in all but their group, so that one record and one client serve a custom resource too.
type CustomMaps struct{ ConfigMaps }

// CustomDefinition is their CRD.
const CustomDefinition = `{"apiVersion":"apiextensions.k8s.io/v1","kind":"CustomResourceDefinition","metadata":{"name":"configmaps.example.com"},
	"spec":{"group":"example.com","scope":"Namespaced","names":{"plural":"configmaps","kind":"ConfigMap"},
	"versions":[{"name":"v1","served":true,"storage":true,"schema":{"openAPIV3Schema":{"type":"object",
		"properties":{"data":{"type":"object","additionalProperties":{"type":"string"}}}}}}]}}`

var customVersion = schema.GroupVersion{Group: "example.com", Version: "v1"}

// codecs reads config maps of both groups.
var codecs = func() serializer.CodecFactory {
	types := runtime.NewScheme()
	utilruntime.Must(corev1.AddToScheme(types))
	types.AddKnownTypes(customVersion, &corev1.ConfigMap{}, &corev1.ConfigMapList{})
	return serializer.NewCodecFactory(types)
}()

// Prefix is where kube-apiserver keeps them, as JSON.
func (CustomMaps) Prefix() string { return "/registry/example.com/configmaps/" }

// Object is the config map of that number and serial, in the custom group.
func (c CustomMaps) Object(number, serial int) fleet.Stored {
	object := c.ConfigMaps.Object(number, serial).(*corev1.ConfigMap)
	// kube-apiserver would show a custom object that has no generation with this one.
	object.Generation = 1
	object.GetObjectKind().SetGroupVersionKind(customVersion.WithKind("ConfigMap"))
	return object
}

// CustomClient reads CustomMaps when it is asked for config maps.
func CustomClient(config *rest.Config) kubernetes.Interface {
	config = rest.CopyConfig(config)
	config.APIPath, config.GroupVersion, config.NegotiatedSerializer = "/apis/"+customVersion.Group, &corev1.SchemeGroupVersion, codecs.WithoutConversion()
	client, err := rest.RESTClientFor(config)
	utilruntime.Must(err)
	return kubernetes.New(client)
}
