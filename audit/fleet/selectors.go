package fleet

import (
	"fmt"
	"net/url"
	"strconv"
)

// scope is what a selector selects by.
type scope string

const (
	everything  scope = "all pods"
	byNamespace scope = "namespace"
	byNode      scope = "node"
	byKey       scope = "pod"
)

// group is the pods of one namespace, one node or one key, or all pods.
type group struct {
	scope  scope
	number int
}

// selector is a group, which a label may narrow.
type selector struct {
	group
	hasColor bool
	color    int
}

func selecting(scope scope, number int) selector { return selector{group: group{scope, number}} }

func (s selector) withColor(color int) selector {
	s.hasColor, s.color = true, color
	return s
}

func (s selector) String() string {
	if s.hasColor {
		return fmt.Sprintf("%s %d in color %d", s.scope, s.number, s.color)
	}
	return fmt.Sprint(s.scope, " ", s.number)
}

func (s Size) groupsOf(v version) [4]group {
	return [...]group{{everything, 0}, {byNamespace, s.namespaceOf(v.key)}, {byKey, v.key}, {byNode, s.nodeOf(v)}}
}

func (s Size) selects(by selector, v version) bool {
	if v.token == 0 || by.hasColor && colorOf(v) != by.color {
		return false
	}
	for _, g := range s.groupsOf(v) {
		if g == by.group {
			return true
		}
	}
	return false
}

// request gives the path and the query that ask for a selector's pods.
func (s Size) request(by selector) (path string, query url.Values) {
	inNamespace := func(namespace int) string { return "/api/v1/namespaces/" + namespaceName(namespace) + "/pods" }
	path, query = "/api/v1/pods", url.Values{}
	switch by.scope {
	case byNamespace:
		path = inNamespace(by.number)
	case byNode:
		query.Set("fieldSelector", "spec.nodeName="+nodeName(by.number))
	case byKey:
		path = inNamespace(s.namespaceOf(by.number))
		query.Set("fieldSelector", "metadata.name="+podName(by.number))
	}
	if by.hasColor {
		query.Set("labelSelector", "color="+strconv.Itoa(by.color))
	}
	return path, query
}
