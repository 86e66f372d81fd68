package suite

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const widgetsPath = "/apis/example.com/v1/namespaces/default/widgets"

type randomWrite struct{ method, path, contentType, body string }

// randomWrites draws writes over HTTP, a share of them bad, to so few objects that they collide all the time.
type randomWrites struct {
	*requests
	t        *testing.T
	name     string              // Of the last write's object.
	versions map[string][]object // Those that the reference has shown, by name.
}

func (r *randomWrites) next() randomWrite {
	r.name = pick(r.requests, "a", "b", "c.d")
	path := widgetsPath + "/" + r.name
	either := path + sometimes(r.requests, 3, "/status")
	dryRun := "?" + sometimes(r.requests, 8, "dryRun=All")
	query := dryRun + sometimes(r.requests, 3, "&fieldManager=m&fieldValidation="+pick(r.requests, "Strict", "Strict", "Strict", "Warn", "Ignore"))
	if r.oneIn(50) {
		query = pick(r.requests, "?dryRun=yes", "?fieldValidation=Lax")
	}
	switch r.IntN(12) {
	case 0, 1:
		// The policy withoutManagedFields would correct a new object's wrong kind.
		return randomWrite{"POST", widgetsPath + query, "application/json", strings.ReplaceAll(r.text(r.changed(r.blank())), `"Other"`, "null")}
	case 2, 3, 4:
		return randomWrite{"PUT", either + query, "application/json", r.text(r.changed(r.someVersion()))}
	case 5, 6, 7:
		return randomWrite{"PATCH", either + query, "application/merge-patch+json", r.text(r.changed(object{"metadata": object{}}))}
	case 8, 9:
		operations := []object{r.operation(), r.operation()}
		return randomWrite{"PATCH", either + query, "application/json-patch+json", toJSON(r.t, operations[:pick(r.requests, 0, 1, 1, 1, 2, 2)])}
	case 10:
		return randomWrite{"DELETE", path, "application/json", r.deleteOptions()}
	}
	return pick(r.requests, randomWrite{method: "GET", path: either}, randomWrite{method: "GET", path: path}, randomWrite{method: "DELETE", path: path + dryRun})
}

func (r *randomWrites) learn(w randomWrite, answer writeAnswer) {
	if metadata, _ := answer.Body["metadata"].(object); answer.Code < http.StatusBadRequest && metadata["name"] == r.name && !strings.Contains(w.path+w.body, "dryRun") {
		r.versions[r.name] = append(r.versions[r.name], answer.Body)
	}
}

func (r *randomWrites) blank() object {
	return object{"apiVersion": "example.com/v1", "kind": "Widget", "metadata": object{"name": r.name}}
}

func (r *randomWrites) latest(name string) []object {
	return r.versions[name][max(0, len(r.versions[name])-3):]
}

// someVersion is a copy of the object, mostly as it was seen last.
func (r *randomWrites) someVersion() (copied object) {
	recent := r.latest(r.name)
	if len(recent) == 0 || r.oneIn(20) {
		return r.blank()
	}
	version := recent[len(recent)-1-sometimes(r.requests, 4, r.IntN(len(recent)))]
	require.NoError(r.t, json.Unmarshal([]byte(toJSON(r.t, version)), &copied))
	return copied
}

func (r *randomWrites) known(member string) any { return r.someVersion()["metadata"].(object)[member] }

func (r *randomWrites) any(choices ...any) any { return pick(r.requests, choices...) }

func (r *randomWrites) contents(depth int) any {
	if depth == 0 || r.oneIn(4) {
		return r.any(nil, 1, 2, 0.1234567890123456, 1<<62+1, "", "ü<", true, []any{}, []any{1, object{"x": 2}}, object{})
	}
	return object{pick(r.requests, "x", "y"): r.contents(depth - 1), pick(r.requests, "x", "z/"): r.contents(depth - 1)}
}

// changed makes up to three changes, of which a few are mistakes.
func (r *randomWrites) changed(widget object) object {
	metadata := widget["metadata"].(object)
	owner := object{"apiVersion": "v1", "kind": "Pod", "name": "p", "uid": "u", "controller": true}
	for range r.IntN(4) {
		switch r.IntN(18) {
		case 0, 1, 2, 3, 4:
			widget[pick(r.requests, "spec", "spec", "status", "status", "other")] = r.contents(2)
		case 5, 6:
			metadata[pick(r.requests, "labels", "annotations")] = r.any(nil, object{}, object{"a": "1"}, object{"a": nil, "b.io/c": ""}, object{"a": "two words"}, object{"B.io/c": "1"}, object{"a": 1})
		case 7, 8, 9:
			metadata["finalizers"] = r.any(nil, []any{}, []any{"a.io/one"}, []any{"a.io/one", "a.io/two"}, []any{"a.io/two"}, []any{"a.io/"})
		case 10, 11:
			metadata["resourceVersion"] = r.any(nil, "", "0", "1", r.known("resourceVersion"), r.known("resourceVersion"))
		case 12:
			metadata["uid"] = r.any(nil, "", "other", r.known("uid"))
		case 13:
			metadata["ownerReferences"] = r.any(nil, []any{owner}, []any{owner}, []any{owner, object{"apiVersion": "v1", "kind": "Pod", "name": "q", "uid": "v", "controller": true}}, []any{object{"name": "p"}})
		case 14:
			member := pick(r.requests, "generation", "deletionGracePeriodSeconds", "creationTimestamp", "deletionTimestamp", "unheardOf")
			metadata[member] = map[bool]any{true: "2001-02-03T04:05:06Z", false: 7}[strings.HasSuffix(member, "Timestamp")]
		case 15:
			pick(r.requests,
				func() { metadata["name"], metadata["generateName"] = nil, "new-" },
				func() { metadata["name"] = r.any(nil, "Upper", "a/b", "-") },
				func() { metadata["namespace"] = r.any(nil, "default", "other") },
				func() { widget["kind"] = r.any(nil, "Other") },
				func() {
					// Tidemark refuses every patch that changes it, and kube-apiserver only some.
					if widget["apiVersion"] != nil {
						widget["apiVersion"] = r.any(nil, "example.com/v2")
					}
				},
			)()
		default:
			widget["limits"] = r.any(nil, object{"most": r.any(1, 2, 0, "3", nil)}, object{"most": 1, "unit": r.any("m", "s", "h", nil)}, object{"most": 2, "least": 1})
		}
	}
	// kube-apiserver prunes no object of another kind, and so would name another of its two mistakes.
	if widget["kind"] == "Other" {
		delete(widget, "limits")
	}
	return widget
}

// text is the JSON of a body, which now and then is cut short or has a member twice.
func (r *randomWrites) text(body object) string {
	text := toJSON(r.t, body)
	switch r.IntN(50) {
	case 0:
		return text[:len(text)-1]
	case 1, 2:
		return `{"twice":1,"twice":2,` + text[1:]
	}
	return text
}

func (r *randomWrites) operation() object {
	path := func() any {
		return r.any("/spec", "/spec", "/status", "/status", "/spec/x", "/spec/y", "/status/x", "/spec/z~1", "/spec/x/0", "/spec/x/-", "/spec/x/y")
	}
	switch r.IntN(8) {
	case 0:
		return object{"op": "test", "path": "/metadata/resourceVersion", "value": r.known("resourceVersion")}
	case 1:
		return object{"op": r.any("test", "add", "replace"), "path": "/metadata/finalizers", "value": r.any(nil, []any{"a.io/one"})}
	case 2:
		return object{"op": "remove", "path": r.any(path(), "/metadata/finalizers/0")}
	case 3:
		return object{"op": r.any("copy", "move"), "from": r.any("/spec", "/status"), "path": r.any("/other", "/status")}
	}
	return object{"op": r.any("add", "add", "replace", "test"), "path": path(), "value": r.contents(1)}
}

func (r *randomWrites) deleteOptions() string {
	options := object{"propagationPolicy": r.any(nil, "Background"), "gracePeriodSeconds": r.any(nil, 0, 30)}
	if r.oneIn(2) {
		options["preconditions"] = object{"uid": r.any(nil, r.known("uid"), r.known("uid"), "other"), "resourceVersion": r.any(nil, r.known("resourceVersion"))}
	}
	if r.oneIn(5) {
		options["dryRun"] = []string{"All"}
	}
	return toJSON(r.t, options)
}
