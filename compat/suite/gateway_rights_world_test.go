package suite

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	rbacv1 "k8s.io/api/rbac/v1"

	"tidemark/compat/internal/harness"
	"tidemark/compat/internal/kubelet"
	"tidemark/compat/internal/pki"
)

// caller is someone with a certificate, a token, both or neither.
type caller struct {
	name   string
	client *http.Client
	token  string
}

// rightsWorld is a few objects and callers, about which roles and questions are drawn at random.
type rightsWorld struct {
	*requests
	t       *testing.T
	kubectl func(stdin, args string) string
	// The first caller is an administrator.
	callers, nodes []caller
}

const robot = "system:serviceaccount:north:robot"

var (
	rightsNamespaces = []string{"north", "south"}
	rightsNames      = []string{"node-0", "node-1"}
	rightsUsers      = []string{"alice", "bob", "carol", "zoë", "system:anonymous", robot, "system:node:node-0"}
	rightsGroups     = []string{"staff", "auditors", "a, b", "system:authenticated", "system:unauthenticated", "system:serviceaccounts", "system:nodes"}
	rightsResources  = []string{"pods", "secrets", "configmaps", "services", "nodes", "deployments", "persistentvolumeclaims"}
)

func newRightsWorld(t *testing.T, plane *harness.ControlPlane, r *requests) *rightsWorld {
	w := &rightsWorld{requests: r, t: t, kubectl: kubectlFor(t, harness.Kubeconfig(t, plane.URL(), plane.Admin))}
	// Each node has a pod in "north" that uses the secret and the config map of its own name there.
	var manifests []string
	add := func(kind, namespace, name, rest string) {
		manifests = append(manifests, fmt.Sprintf("{apiVersion: v1, kind: %s, metadata: {namespace: %q, name: %s, labels: {name: %[3]s}}, %s}", kind, namespace, name, rest))
	}
	for _, namespace := range rightsNamespaces {
		add("Namespace", "", namespace, "")
		add("ServiceAccount", namespace, "robot", "")
		for _, name := range rightsNames {
			add("Secret", namespace, name, "")
			add("ConfigMap", namespace, name, "")
			add("Service", namespace, name, "spec: {clusterIP: None}")
		}
	}
	for _, name := range rightsNames {
		add("Node", "", name, "")
		add("Pod", "north", name, fmt.Sprintf("spec: {nodeName: %s, serviceAccountName: robot, imagePullSecrets: [{name: %[1]s}],"+
			" containers: [{name: a, image: a, envFrom: [{configMapRef: {name: %[1]s}}]}]}", name))
	}
	w.kubectl("---\n"+strings.Join(manifests, "\n---\n"), "create -f -")

	join := func(name string, pair pki.Pair, token string) {
		config := &tls.Config{RootCAs: x509.NewCertPool()}
		config.RootCAs.AppendCertsFromPEM(plane.Authority.Cert)
		if pair.Cert != nil {
			certificate, err := tls.X509KeyPair(pair.Cert, pair.Key)
			require.NoError(t, err)
			// As client-go does, show the certificate whichever authorities the server asks for.
			config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
		}
		w.callers = append(w.callers, caller{name, &http.Client{Transport: &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: r.oneIn(2)}}, token})
	}
	issue, none := plane.Authority.Client, pki.Pair{}
	robotToken, forged := w.kubectl("", "create token robot -n north"), pki.NewAuthority("kubernetes").Client("mallory", "system:masters")
	join("an administrator", issue("root", "system:masters"), "")
	join("alice", issue("alice", "staff"), "")
	join("alice, in other groups", issue("alice", "auditors", "a, b"), "")
	join("bob, in Tidemark's own groups", issue("bob", "tidemark:writers", "tidemark:secrets", "tidemark:members"), "")
	join("zoë", issue("zoë"), "")
	join("node-0", kubelet.Certificate(plane.Authority, "node-0"), "")
	join("node-1", kubelet.Certificate(plane.Authority, "node-1"), "")
	w.nodes = w.callers[len(w.callers)-2:]
	join("a node's name without its group", issue("system:node:node-1"), "")
	join("a certificate with no name", issue("", "system:masters"), "")
	join("another authority's certificate", forged, "")
	join("another authority's certificate and a good token", forged, "token-of-carol")
	join("bob's certificate and a good token", issue("bob"), robotToken)
	join("bob's certificate and a bad token", issue("bob"), "nonsense")
	join("carol's static token", none, "token-of-carol")
	join("a service account", none, robotToken)
	join("a service account that gets deleted", none, w.kubectl("", "create token robot -n south"))
	join("a token bound to a pod that gets deleted", none, w.kubectl("", "create token robot -n north --bound-object-kind Pod --bound-object-name node-1"))
	join("a token for another audience", none, w.kubectl("", "create token robot -n north --audience elsewhere"))
	join("a bad token", none, "nonsense")
	join("nobody", none, "")
	return w
}

// replaceRights draws new roles and bindings in place of the last round's.
func (w *rightsWorld) replaceRights(round int) {
	w.kubectl("", "delete rolebindings,roles,clusterrolebindings,clusterroles -A -l drawn --wait=false")
	switch round {
	case 1:
		w.kubectl("", "delete pod node-1 -n north --force")
	case 2:
		w.kubectl("", "delete serviceaccount robot -n south")
	}
	manifests := ""
	for i := range 16 {
		role, binding := pick(w.requests, "Role", "ClusterRole", "ClusterRole"), "RoleBinding"
		if role == "ClusterRole" && !w.oneIn(3) {
			binding = "ClusterRoleBinding"
		}
		subject := rbacv1.Subject{Kind: "User", Name: pick(w.requests, rightsUsers...)}
		if w.oneIn(3) {
			subject = rbacv1.Subject{Kind: "Group", Name: pick(w.requests, rightsGroups...)}
		}
		name := fmt.Sprint("drawn-", i)
		metadata := object{"name": name, "namespace": pick(w.requests, rightsNamespaces...), "labels": object{"drawn": ""}}
		const version = "rbac.authorization.k8s.io/v1"
		manifests += toJSON(w.t, object{"apiVersion": version, "kind": role, "metadata": metadata, "rules": []rbacv1.PolicyRule{w.drawRule(), w.drawRule()}})
		manifests += toJSON(w.t, object{"apiVersion": version, "kind": binding, "metadata": metadata,
			"roleRef": object{"kind": role, "name": name}, "subjects": []rbacv1.Subject{subject}})
	}
	w.kubectl(manifests, "create -f -")
}

func (w *rightsWorld) drawRule() rbacv1.PolicyRule {
	two := func(choices ...string) []string {
		return []string{pick(w.requests, choices...), pick(w.requests, choices...)}
	}
	if w.oneIn(4) {
		return rbacv1.PolicyRule{
			Verbs: []string{"impersonate"}, APIGroups: []string{"", "authentication.k8s.io"},
			Resources:     append(two("groups", "serviceaccounts", "uids", "userextras/scope"), "users"),
			ResourceNames: sometimes(w.requests, 3, two("alice", "bob", "staff", "robot")),
		}
	}
	return rbacv1.PolicyRule{
		Verbs:         two("get", "list", "watch", "delete", "*"),
		APIGroups:     two("", "", "apps", "*"),
		Resources:     two(append([]string{"*", "pods/status", "*/status"}, rightsResources...)...),
		ResourceNames: sometimes(w.requests, 3, []string{pick(w.requests, rightsNames...)}),
	}
}

func (w *rightsWorld) drawQuestion() question {
	r := w.requests
	q := question{caller: pick(r, w.callers...), method: "GET", header: w.drawHeader(), scheme: pick(r, "Bearer", "Bearer", "bearer")}
	// The node authorizer allows little, so it takes many questions from nodes to reach all of it.
	if w.oneIn(5) {
		q.caller = pick(r, w.nodes...)
	}
	resource, name := pick(r, rightsResources...), pick(r, rightsNames...)
	root, scope := "/api/v1", "namespaces/"+pick(r, "north", "north", "south")
	if resource == "deployments" {
		root = "/apis/apps/v1"
	}
	if resource == "nodes" {
		scope = ""
	}
	selector := pick(r, "", "", "fieldSelector=metadata.name%3D"+name, "fieldSelector=metadata.name%3D%3D"+name, "fieldSelector=metadata.name!%3D"+name,
		"fieldSelector=metadata.namespace%3Dnorth,metadata.name%3D"+name, "labelSelector=name%3D"+name,
		"fieldSelector=metadata.name%3Dnode-0,metadata.name%3Dnode-1", "fieldSelector=metadata.name%3Dnode-0&fieldSelector=metadata.name%3Dnode-1")
	if resource == "pods" && w.oneIn(2) {
		selector = "fieldSelector=" + url.QueryEscape("spec.nodeName"+pick(r, "=", "=", "==", "!=")+name+sometimes(r, 4, ",status.phase!=Failed"))
	}
	one, collection := path.Join(root, scope, resource, name), path.Join(root, pick(r, scope, scope, ""), resource)+"?"+selector
	switch w.IntN(16) {
	case 0:
		q.method, q.target = "POST", "/apis/authentication.k8s.io/v1/selfsubjectreviews"
		q.body = `{"apiVersion":"authentication.k8s.io/v1","kind":"SelfSubjectReview"}`
	case 1:
		q.method, q.target = "DELETE", one+"?dryRun=All"
	case 2:
		q.target = pick(r, one+"/status", "/version", "/api", "/apis/apps/v1", "/api/v1/nothings", "/nothing")
	case 3:
		q.target = path.Join(root, "watch", scope, resource, sometimes(r, 2, name))
	case 4, 5, 6, 7:
		// A get stays a get of the name in its path, whatever its query says.
		q.target = one + sometimes(r, 4, "?"+selector)
	case 8, 9, 10, 11:
		q.target = collection + pick(r, "", "", "&watch=false", "&limit=500&resourceVersion=0")
	default:
		q.target = collection + "&" + streamingList
	}
	return q
}

// drawHeader sometimes asks to impersonate someone, and sometimes claims an identity as only a front proxy may.
func (w *rightsWorld) drawHeader() http.Header {
	r, header := w.requests, http.Header{"Content-Type": {acceptJSON}}
	maybe := func(name string, choices ...string) {
		if w.oneIn(3) {
			header.Add(name, pick(r, choices...))
		}
	}
	if w.oneIn(5) {
		if !w.oneIn(10) {
			header.Set("Impersonate-User", pick(r, rightsUsers...))
		}
		maybe("Impersonate-Group", rightsGroups...)
		maybe("Impersonate-Group", "system:masters", "staff")
		maybe(pick(r, "Impersonate-Uid", "Impersonate-Extra-Scope"), "1")
	}
	if w.oneIn(8) {
		header.Set("X-Remote-User", "root")
		maybe("X-Remote-Uid", "0")
		maybe("X-Remote-Extra-Scope", "all")
	}
	if w.oneIn(8) {
		header.Set("X-Remote-Group", "system:masters")
	}
	return header
}
