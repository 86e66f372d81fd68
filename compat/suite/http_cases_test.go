package suite

import (
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"
)

const (
	acceptJSON         = "application/json"
	acceptTable        = "application/json;as=Table;v=v1;g=meta.k8s.io"
	acceptMetadata     = "application/json;as=PartialObjectMetadata;g=meta.k8s.io;v=v1"
	acceptMetadataList = "application/json;as=PartialObjectMetadataList;g=meta.k8s.io;v=v1"
)

type httpCase struct{ target, accept string }

var labelSelectors = []string{
	"step=1", "step==1", "step!=1", "step in (0, 2)", "step notin (0)", "step>0", "step<2", " step = 1 , last ", "step=1,step=2",
	"example.com/tier", "!example.com/tier", "example.com/tier=", "example.com/tier!=web", "example.com/tier in (web,)", "step in ()", "in in (in)",
	// Malformed.
	"step=1,", ",", "step in 1", "step in (1", "step>x", "step=a b", "!step=1", "=1", "a/b/c", "-a=1", "step=-", "step===1", "é=1",
	"step=" + strings.Repeat("x", 64),
}

var fieldSelectors = []string{
	"spec.nodeName=node-1", "spec.nodeName==node-0", "spec.nodeName!=node-1", "spec.nodeName=", "spec.nodeName!=",
	"metadata.name=p1", "metadata.namespace=a", "metadata.namespace!=a,metadata.name!=p1", "status.phase=Pending",
	"spec.nodeName=node-1,status.phase!=Failed", "spec.nodeName=node-1,spec.nodeName=node-0", `metadata.name=a\,b`, "metadata.name=p1,",
	"spec.restartPolicy=Always", "spec.schedulerName=default-scheduler", "spec.serviceAccountName=", "spec.hostNetwork=false",
	"status.podIP=", "status.podIPs=", "status.podIPs=10.1.2.3", "status.podIPs!=10.1.2.3", "status.nominatedNodeName=",
	// Malformed or unknown.
	"spec.unknown=1", "spec.nodeName", `metadata.name=a\b`, "metadata.name=a=b", "metadata.name in (a)",
}

var shardSelectors = []string{
	"shardRange(object.metadata.uid, '0x0000000000000000', '0x8000000000000000')",
	"shardRange(object.metadata.uid, '0x8000000000000000', '0x10000000000000000')",
	"shardRange(object.metadata.uid,'0x0000000000000000','0x4000000000000000')||shardRange(object.metadata.uid, '0xc000000000000000', '0x10000000000000000')",
	"shardRange(object.metadata.namespace, '0x0000000000000000', '0xaf63de0000000000')",
	// Malformed.
	"shardRange(object.metadata.name, '0x0000000000000000', '0x8000000000000000')",
	"shardRange(object.metadata.uid, '0x0', '0x8')",
	"shardRange(object.metadata.uid, '0x8000000000000000', '0x8000000000000000')",
	"shardRange(object.metadata.uid, '0x0000000000000000', '0x8000000000000000') || shardRange(object.metadata.namespace, '0x0000000000000000', '0x8000000000000000')",
	"true",
}

// future is a revision that no store has reached, not even one that began at the time in microseconds.
const future = 1 << 53

// withDeliberateDifferences turns kube-apiserver's answer into ours, in the cases that docs/compatibility.md lists.
func withDeliberateDifferences(target string, theirs answer) answer {
	has := func(pattern string) bool { return regexp.MustCompile(pattern).MatchString(target) }
	switch {
	case has(`watch=`) && theirs.Code == http.StatusUnprocessableEntity:
	case has(`resourceVersion=(abc|-1)|limit=-1`), has(`shardSelector=`) && theirs.Code == http.StatusInternalServerError:
		status := object{"kind": "Status", "apiVersion": "v1", "metadata": object{}, "status": "Failure", "reason": "BadRequest", "code": 400.0}
		return answer{http.StatusBadRequest, []object{status}}
	case has(`watch=true`) && !has(`sendInitialEvents=true`) && has(fmt.Sprint(`resourceVersion=`, future, `\b`)) && theirs.Code == http.StatusOK:
		status := object{"kind": "Status", "apiVersion": "v1", "metadata": object{}, "status": "Failure", "reason": "Expired", "code": 410.0}
		theirs.Values = append(theirs.Values, object{"type": "ERROR", "object": status})
	case has(`limit=.*Selector=`) && len(theirs.Values) > 1:
		if last := len(theirs.Values) - 1; len(theirs.Values[last]["items"].([]any)) == 0 {
			theirs.Values = theirs.Values[:last]
			delete(at(theirs.Values[last-1], "metadata"), "continue")
		}
	case has(`sendInitialEvents=true`) && !has(`allowWatchBookmarks`) && theirs.Code == http.StatusOK:
		metadata := object{"resourceVersion": "current", "annotations": object{"k8s.io/initial-events-end": "true"}}
		theirs.Values = append(theirs.Values, object{"type": "BOOKMARK", "object": object{"kind": "Pod", "apiVersion": "v1", "metadata": metadata}})
	}
	return theirs
}

// httpCases lists requests, good and bad, about pods written at revisions first to last.
func httpCases(first, last int, withShards bool) (cases []httpCase) {
	add := func(accept string, targets ...string) {
		for _, target := range targets {
			target = strings.NewReplacer("FIRST", fmt.Sprint(first), "MIDDLE", fmt.Sprint((first+last)/2), "LAST", fmt.Sprint(last),
				"FUTURE", fmt.Sprint(future), "WATCH", "watch=true&timeoutSeconds=5", "STREAM", streamingList+"&timeoutSeconds=5").Replace(target)
			cases = append(cases, httpCase{target, accept})
		}
	}
	const pods = "/api/v1/pods?"
	selectorsByParameter := map[string][]string{"labelSelector": labelSelectors, "fieldSelector": fieldSelectors}
	if withShards {
		selectorsByParameter["shardSelector"] = shardSelectors
	}
	for parameter, selectors := range selectorsByParameter {
		for _, selector := range selectors {
			query := pods + parameter + "=" + url.QueryEscape(selector)
			add(acceptJSON, query, query+"&resourceVersion=MIDDLE&resourceVersionMatch=Exact", query+"&WATCH&resourceVersion=FIRST", query+"&STREAM")
		}
	}
	for _, revision := range []string{"", "0", "MIDDLE", "LAST", "FUTURE", "abc", "-1"} {
		add(acceptJSON, "/api/v1/namespaces/a/pods/fixed?resourceVersion="+revision)
		for _, match := range []string{"", "Exact", "NotOlderThan", "Newest"} {
			query := pods + "resourceVersion=" + revision + "&resourceVersionMatch=" + match
			add(acceptJSON, query, query+"&limit=4", query+"&WATCH", query+"&WATCH&sendInitialEvents=false",
				query+"&WATCH&sendInitialEvents=true&allowWatchBookmarks=true")
		}
	}
	add(acceptJSON,
		pods+"limit=1", pods+"limit=1000", pods+"limit=0", pods+"limit=-1", pods+"limit=x", pods+"limit=2&labelSelector=step%3D1",
		pods+"limit=2&fieldSelector=spec.nodeName%3Dnode-1", pods+"continue=garbage", pods+"sendInitialEvents=true", pods+"watch=false",
		pods+"watch=1&timeoutSeconds=5", pods+"watch=true&timeoutSeconds=x", pods+"allowWatchBookmarks=true", pods+"timeout=30s", pods+"pretty=true",
		pods+"WATCH&sendInitialEvents=true&resourceVersionMatch=NotOlderThan", pods+"WATCH&allowWatchBookmarks=true&resourceVersion=FIRST",
		"/api/v1/namespaces/a/pods", "/api/v1/namespaces/a/pods?limit=2", "/api/v1/namespaces/a/pods?WATCH&resourceVersion=FIRST",
		"/api/v1/namespaces/a/pods?fieldSelector=metadata.namespace%3Dc", "/api/v1/namespaces/a/pods?STREAM&fieldSelector=metadata.name%3Dfixed",
		"/api/v1/namespaces/none/pods", "/api/v1/namespaces/none/pods?STREAM", "/api/v1/namespaces/a/pods/none", "/api/v1/nodes/none",
		"/apis/coordination.k8s.io/v1/namespaces/a/leases/none", "/api/v1/nodes/node-1", "/api/v1/nothings", "/api/v1/pods/fixed",
		"/api/v1/namespaces/a/nodes", "/api/v1/nodes?fieldSelector=spec.unschedulable%3Dfalse", "/api/v1/nodes?fieldSelector=spec.nodeName%3Da",
		"/api/v1/namespaces/a/services?fieldSelector=spec.type%3DClusterIP",
	)
	for path := range otherKinds {
		add(acceptJSON, path, path+"?STREAM")
		add(acceptTable, path)
	}
	add(acceptTable, pods, pods+"limit=4", pods+"includeObject=Object", pods+"includeObject=None", pods+"includeObject=Most",
		pods+"WATCH&resourceVersion=FIRST", "/api/v1/namespaces/a/pods/fixed", "/api/v1/namespaces/none/pods")
	add(acceptMetadataList, pods, pods+"limit=4", "/api/v1/namespaces/a/pods/fixed")
	add(acceptMetadata, pods, pods+"STREAM", pods+"WATCH&resourceVersion=FIRST", "/api/v1/namespaces/a/pods/fixed")
	add("text/html", pods)
	add("*/*", pods)
	return cases
}
