package record

import (
	"fmt"
	"hash/fnv"
	"io"
	"slices"
	"strconv"
	"strings"
)

// Key is a position in the sorted list of every key that the clients use, and Advance.
type Key int32

// Span is the keys from From up to, but not including, To.
type Span struct{ From, To Key }

const advanceKey = "tidemark_advance_key"

var names = func() []string {
	all := []string{advanceKey}
	for prefix, count := range map[string]int{
		"/outside/": 8, "/registry/configmaps/quiet/": 4, "/registry/pods/bulk/": 160, "/registry/pods/leased/": 24,
		"/registry/pods/ns0/": 30, "/registry/pods/ns1/": 30, "/registry/pods/ns2/": 30, "/registry/pods/ns3/": 30,
	} {
		for i := range count {
			all = append(all, fmt.Sprintf("%sk%03d", prefix, i))
		}
	}
	slices.Sort(all)
	return all
}()

// The regions of the key space.
var (
	Everything = Under("")
	Outside    = Under("/outside/") // Not cached, so a cache passes it on.
	Quiet      = Under("/registry/configmaps/")
	Pods       = Under("/registry/pods/")
	Bulk       = Under("/registry/pods/bulk/") // Together large enough for gzip and for backpressure.
	Leased     = Under("/registry/pods/leased/")
	Hot        = Under("/registry/pods/ns")
)

// Advance is the key that a cache writes, with no value, to make a revision from which any watch can resume.
var Advance = Under(advanceKey).From

// Under gives the keys that start with prefix.
func Under(prefix string) Span {
	from, _ := slices.BinarySearch(names, prefix)
	to, _ := slices.BinarySearch(names, prefix+"\xff")
	return Span{Key(from), Key(to)}
}

// KeyNamed finds a key by its name.
func KeyNamed(name string) (Key, bool) {
	at, found := slices.BinarySearch(names, name)
	return Key(at), found
}

func (k Key) String() string {
	if int(k) == len(names) {
		return "the end"
	}
	return names[k]
}

// Span is the span of this key alone.
func (k Key) Span() Span { return Span{k, k + 1} }

// Place gives the key's Kubernetes namespace and name.
func (k Key) Place() (namespace, name string) {
	parts := strings.Split(names[k], "/")
	return parts[len(parts)-2], parts[len(parts)-1]
}

// Has tells whether k is in the span.
func (s Span) Has(k Key) bool { return s.From <= k && k < s.To }

// Len counts the span's keys.
func (s Span) Len() int { return int(s.To - s.From) }

// Value numbers one put. The number decides the whole object, so a record need not hold its bytes.
type Value int64

// Garbled stands for bytes that no client wrote under that key.
const Garbled Value = -1

// Blank is the value of Advance.
const Blank Value = -2

func (v Value) mixed() uint64 { return uint64(v) * 0x9e3779b97f4a7c15 >> 32 }

// App is the object's "app" label, or empty if it has none.
func (v Value) App() string { return []string{"", "a", "b", "7"}[v.mixed()%4] }

// Node is the object's spec.nodeName.
func (v Value) Node() string { return "n" + strconv.Itoa(int(v.mixed()>>8%3)) }

// UID is the object's metadata.uid. It changes with the value, so objects move between shards as they do between nodes.
func (v Value) UID() string { return strconv.Itoa(int(v.mixed()>>3%101)) + "-uid" }

// Object is what is stored under a key. It borrows fields of a real pod, so that typed clients can read it.
type Object struct {
	Kind       string `json:"kind"`
	APIVersion string `json:"apiVersion"`
	Metadata   struct {
		Name            string `json:"name"`
		Namespace       string `json:"namespace"`
		UID             string `json:"uid"`
		ResourceVersion string `json:"resourceVersion,omitempty"`
		Labels          struct {
			App string `json:"app,omitempty"`
		} `json:"labels"`
		Annotations map[string]string `json:"annotations,omitempty"`
	} `json:"metadata"`
	Spec struct {
		Value    Value  `json:"activeDeadlineSeconds"`
		NodeName string `json:"nodeName"`
		Padding  string `json:"hostname"`
	} `json:"spec"`
}

var padding = strings.Repeat("0123456789abcdefghijklmnopqrstuvwxyz-", 8000)

// Object builds what this value stores under key.
func (v Value) Object(key Key) Object {
	o := Object{Kind: "Pod", APIVersion: "v1"}
	if Quiet.Has(key) {
		o.Kind = "ConfigMap"
	}
	o.Metadata.Namespace, o.Metadata.Name = key.Place()
	o.Metadata.Labels.App, o.Metadata.UID = v.App(), v.UID()
	o.Spec.Value, o.Spec.NodeName, o.Spec.Padding = v, v.Node(), padding[v.mixed()%37:][:v.paddingLength(key)]
	return o
}

// paddingLength puts values on both sides of the sizes at which a server treats them differently:
// it outlines those from 1 KiB, packs those up to 256 KiB, and admits a get of over 60 KiB like a list.
func (v Value) paddingLength(key Key) uint64 {
	length, draw := v.mixed()>>16%200, v.mixed()>>10%64
	switch {
	case Bulk.Has(key) && draw == 0:
		return length + 270_000
	case Bulk.Has(key) && draw <= 4:
		return length + 70_000
	case Bulk.Has(key):
		return length + 23_000
	case draw < 16:
		return length + 1_000
	}
	return length
}

// Filter is what a read or a watch selects.
type Filter struct {
	Span
	Labels string // One of LabelSelectors.
	Node   string
	Shard  Shard
}

// Shard is the objects whose uid has a hash from From up to, but not including, To. The zero Shard is all of them.
type Shard struct{ From, To uint64 }

func (s Shard) has(v Value) bool {
	hash := fnv.New64a()
	_, _ = io.WriteString(hash, v.UID()) // It cannot fail.
	return s.From <= hash.Sum64() && hash.Sum64() < s.To
}

// LabelSelectors gives, for each selector, the values of "app" that it matches.
var LabelSelectors = map[string][]string{
	"": {"", "a", "b", "7"}, "app=a": {"a"}, "app!=a": {"", "b", "7"}, "app": {"a", "b", "7"},
	"!app": {""}, "app in (a,b)": {"a", "b"}, "app notin (b,7)": {"", "a"}, "app>6": {"7"},
}

// Matches tells whether the item exists and is selected.
func (f Filter) Matches(item Item) bool {
	return item.Value != 0 && f.Has(item.Key) && (f.Node == "" || f.Node == item.Value.Node()) &&
		(f.Shard == Shard{} || f.Shard.has(item.Value)) && (f.Labels == "" || slices.Contains(LabelSelectors[f.Labels], item.Value.App()))
}
