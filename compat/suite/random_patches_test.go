package suite

import (
	"maps"
	"slices"
)

// shape draws the values that one part of an object may have, and strategic merge patches of that part.
// It is written from Kubernetes' API reference, and shares nothing with the server's table.
type shape interface {
	value(r *requests) any
	// patch sets the member name of parent, and the directives beside it.
	patch(r *requests, parent object, name string)
}

// choice is replaced as a whole.
type choice []any

func (s choice) value(r *requests) any                         { return pick(r, s...) }
func (s choice) patch(r *requests, parent object, name string) { parent[name] = s.value(r) }

// members is a JSON object. It always has the required ones.
type members struct {
	required, optional map[string]shape
	// isKept means that no patch replaces or deletes it, which would only be refused.
	isKept bool
}

func (s members) value(r *requests) any {
	drawn := object{}
	for _, name := range slices.Sorted(maps.Keys(s.required)) {
		drawn[name] = s.required[name].value(r)
	}
	for _, name := range slices.Sorted(maps.Keys(s.optional)) {
		if !r.oneIn(3) {
			drawn[name] = s.optional[name].value(r)
		}
	}
	return drawn
}

func (s members) changes(r *requests) object {
	patch := object{}
	for _, name := range slices.Sorted(maps.Keys(s.required)) {
		s.required[name].patch(r, patch, name)
	}
	for _, name := range slices.Sorted(maps.Keys(s.optional)) {
		if r.oneIn(10) {
			patch[name] = nil
		} else if r.oneIn(2) {
			s.optional[name].patch(r, patch, name)
		}
	}
	if !s.isKept && r.oneIn(12) {
		patch["$retainKeys"] = slices.Concat([]string{"other"}, slices.Sorted(maps.Keys(patch)), some(r, slices.Sorted(maps.Keys(s.optional))))
	}
	return patch
}

func (s members) patch(r *requests, parent object, name string) {
	switch {
	case !s.isKept && r.oneIn(12):
		whole := s.value(r).(object)
		whole["$patch"] = pick(r, "replace", "replace", "delete")
		parent[name] = whole
	default:
		parent[name] = s.changes(r)
	}
}

// keyedList is merged by the member key of its items.
type keyedList struct {
	key  string
	keys []any // One that is here twice may be in a list twice.
	item members
}

func (s keyedList) items(keys []any, draw func() object) []any {
	items := []any{}
	for _, key := range keys {
		item := draw()
		item[s.key] = key
		if names, ok := item["$retainKeys"].([]string); ok {
			item["$retainKeys"] = append(names, s.key)
		}
		items = append(items, item)
	}
	return items
}

func (s keyedList) value(r *requests) any {
	return s.items(some(r, s.keys), func() object { return s.item.value(r).(object) })
}

func (s keyedList) patch(r *requests, parent object, name string) {
	if r.oneIn(12) {
		parent[name] = append(s.value(r).([]any), object{"$patch": "replace"})
		return
	}
	order := some(r, s.keys)
	changed := slices.DeleteFunc(slices.Clone(order), func(any) bool { return r.oneIn(3) })
	deleted := slices.DeleteFunc(some(r, s.keys), func(any) bool { return !r.oneIn(3) })
	items := s.items(changed, func() object { return s.item.changes(r) })
	if items = append(items, s.items(deleted, func() object { return object{"$patch": "delete"} })...); len(items) > 0 {
		parent[name] = items
	}
	if r.oneIn(2) {
		parent["$setElementOrder/"+name] = s.items(order, func() object { return object{} })
	}
}

// stringSet is a list of strings that is merged.
type stringSet []any

func (s stringSet) value(r *requests) any { return some(r, s) }

func (s stringSet) patch(r *requests, parent object, name string) {
	order := some(r, s)
	parent[name] = slices.DeleteFunc(slices.Clone(order), func(it any) bool { return it != order[0] && r.oneIn(2) })
	if r.oneIn(2) {
		parent["$setElementOrder/"+name] = order
	}
	// If a patch both adds and deletes a string, kube-apiserver does either by chance.
	parent["$deleteFromPrimitiveList/"+name] = slices.DeleteFunc(some(r, s), func(it any) bool { return slices.Contains(order, it) })
}

// some returns at least one of all, unless that is empty, in a random order.
func some[T any](r *requests, all []T) []T {
	drawn := append([]T{}, all...)
	r.Shuffle(len(drawn), func(a, b int) { drawn[a], drawn[b] = drawn[b], drawn[a] })
	return drawn[:min(len(all), 1+r.IntN(len(all)+1))]
}

type shapes = map[string]shape

var (
	words      = choice{"one", "two", "three"}
	names      = []any{"a", "b", "c", "d", "e", "f"}
	stringMap  = members{optional: shapes{"a": words, "b": words, "c": words}}
	anyMeta    = members{isKept: true, optional: shapes{"labels": stringMap, "finalizers": stringSet{"a.io/a", "a.io/b", "a.io/c", "a.io/d", "a.io/e"}, "ownerReferences": keyedList{"uid", names, members{required: shapes{"apiVersion": choice{"v1"}, "kind": choice{"Pod"}, "name": words}}}}}
	containers = keyedList{"name", names[:3], members{required: shapes{"image": words}, optional: shapes{
		"args":      choice{[]string{"a"}, []string{"b", "a"}},
		"env":       keyedList{"name", append([]any{"a"}, names...), members{optional: shapes{"value": words}}},
		"ports":     keyedList{"containerPort", []any{53, 53, 80, 443}, members{required: shapes{"protocol": choice{"TCP", "UDP"}}}},
		"resources": members{optional: shapes{"limits": members{optional: shapes{"cpu": choice{"1", "500m"}, "memory": choice{"1Gi"}}}}},
	}}}
)

func kept(required shapes) members { return members{isKept: true, required: required} }

// patchedKinds are the paths that get random patches, each with the shape of its object.
var patchedKinds = []struct {
	path, subresource, apiVersion, kind string
	shape                               members
}{
	{"/apis/apps/v1/namespaces/default/deployments", "", "apps/v1", "Deployment", kept(shapes{"metadata": anyMeta, "spec": members{isKept: true,
		optional: shapes{"replicas": choice{0, 1, 5}, "strategy": choice{object{"type": "RollingUpdate"}, object{"type": "Recreate", "rollingUpdate": nil}}},
		required: shapes{"selector": choice{object{"matchLabels": object{"app": "web"}}}, "template": kept(shapes{
			"metadata": choice{object{"labels": object{"app": "web"}}},
			"spec": members{isKept: true, required: shapes{"containers": containers}, optional: shapes{
				"nodeSelector": stringMap,
				"volumes":      keyedList{"name", names, members{optional: shapes{"emptyDir": members{optional: shapes{"medium": choice{"Memory"}}}}}},
				"tolerations":  choice{[]object{{"key": "a", "operator": "Exists"}}, []object{{"key": "b", "operator": "Exists"}}},
			}},
		})},
	}})},
	{"/api/v1/nodes", "", "v1", "Node", kept(shapes{"metadata": anyMeta, "spec": members{optional: shapes{
		"unschedulable": choice{true, false},
		"taints":        choice{[]object{{"key": "a", "effect": "NoSchedule"}}, []object{{"key": "b", "effect": "NoSchedule"}}},
	}}})},
	{"/api/v1/nodes", "/status", "v1", "Node", kept(shapes{"metadata": kept(nil), "status": members{optional: shapes{
		"conditions": keyedList{"type", names, members{required: shapes{"status": choice{"True", "False"}}, optional: shapes{"reason": words}}},
		"addresses":  keyedList{"type", []any{"InternalIP", "InternalIP", "Hostname"}, members{required: shapes{"address": choice{"10.0.0.1", "10.0.0.2", "10.0.0.3"}}}},
	}}})},
	{"/api/v1/namespaces/default/configmaps", "", "v1", "ConfigMap", members{isKept: true, required: shapes{"metadata": anyMeta}, optional: shapes{"data": stringMap}}},
	{"/apis/policy/v1/namespaces/default/poddisruptionbudgets", "", "policy/v1", "PodDisruptionBudget", kept(shapes{"metadata": anyMeta, "spec": members{optional: shapes{
		"selector": members{optional: shapes{"matchLabels": stringMap}}, "minAvailable": choice{1, "50%"},
	}}})},
}
