// Package record notes what clients ask for and get, and checks that against Tidemark's promises.
// It shares no code with the servers: the truth is a watch on etcd itself.
package record

import (
	"fmt"
	"math/rand/v2"
	"strings"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"tidemark/compat/internal/fleet"
)

// ConfigMaps are so many config maps of about 1 KB. Every third write changes the label "color".
type ConfigMaps int

// Prefix is where kube-apiserver keeps them.
func (ConfigMaps) Prefix() string { return "/registry/configmaps/" }

// Count lets any of them be deleted.
func (c ConfigMaps) Count() (all, permanent int) { return int(c), 0 }

// Key is the config map's NAMESPACE/NAME.
func (ConfigMaps) Key(number int) string {
	return fmt.Sprintf("team-%04d/map-%07d", number/100, number)
}

// Object is the config map as its write number serial leaves it.
func (c ConfigMaps) Object(number, serial int) fleet.Stored {
	namespace, name, _ := strings.Cut(c.Key(number), "/")
	random, data := rand.New(rand.NewPCG(uint64(number), uint64(serial))), map[string]string{}
	for i := range 20 {
		data[fmt.Sprint("setting-", i)] = fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64())
	}
	return &corev1.ConfigMap{
		TypeMeta:   metav1.TypeMeta{Kind: "ConfigMap", APIVersion: "v1"},
		ObjectMeta: metav1.ObjectMeta{Namespace: namespace, Name: name, Labels: map[string]string{"color": fmt.Sprint((number + serial/3) % 8)}},
		Data:       data,
	}
}

// Selection is some of the config maps. An empty field selects all.
type Selection struct{ Namespace, Color string }

func (s Selection) holds(v *version) bool {
	return v != nil && (s.Namespace == "" || s.Namespace == v.namespace) && (s.Color == "" || s.Color == v.color)
}

func (s Selection) options() metav1.ListOptions {
	if s.Color == "" {
		return metav1.ListOptions{}
	}
	return metav1.ListOptions{LabelSelector: "color=" + s.Color}
}
