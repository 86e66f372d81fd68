package clients

import (
	"context"
	_ "embed"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"time"

	authorizationv1 "k8s.io/api/authorization/v1"
	rbacv1 "k8s.io/api/rbac/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"tidemark/audit/load"
	. "tidemark/audit/record"
)

// SetUp is the namespaces, roles and bindings that the clients need in front of kube-apiserver.
//
//go:embed set_up.yaml
var SetUp string

// Names in SetUp.
const (
	controller       = "controller"
	machinesGroup    = "machines"
	guardedNamespace = "ns1"
)

// suspect is a user who may not always read. Its right comes from the role binding of the same name.
type suspect struct {
	name    string
	subject rbacv1.Subject
	clients []*http.Client
	token   string
	// selector narrows its reads.
	selector string
}

func (r *run) startSuspects(loaders *load.Crew) {
	g := r.Gateway
	nobody := g.Certify("")
	nobody.Certificates = nil
	suspects := []suspect{
		{name: "by-name", subject: rbacv1.Subject{Kind: rbacv1.UserKind, Name: "ann"}, clients: everyKindOfClient(g.Certify("ann"))},
		{name: "by-group", subject: rbacv1.Subject{Kind: rbacv1.GroupKind, Name: "guests"}, clients: everyKindOfClient(g.Certify("bob", "guests"))},
		{name: "by-token", subject: rbacv1.Subject{Kind: rbacv1.ServiceAccountKind, Name: "agent", Namespace: guardedNamespace}, clients: everyKindOfClient(nobody), token: g.Token},
	}
	for _, s := range suspects {
		loaders.Repeat(100*time.Millisecond, func(ctx context.Context, rng *rand.Rand) { r.grantAndRevoke(ctx, rng, s) })
	}
	nosy := suspect{name: "a node that reads another's pods", clients: everyKindOfClient(g.Certify("system:node:n0", "system:nodes")), selector: "spec.nodeName=n1"}
	keep(r, &r.record.Gateway.Bans, Ban{User: nosy.name, To: math.MaxInt64})
	for _, s := range append(suspects, nosy) {
		for _, url := range r.CacheHTTP {
			loaders.Repeat(100*time.Millisecond, func(ctx context.Context, rng *rand.Rand) { r.attempt(ctx, rng.Uint64(), s, url) })
		}
	}
}

// attempt makes a read of any kind, of the present or of a time at which the user may have had the right.
func (r *run) attempt(ctx context.Context, seed uint64, s suspect, server string) {
	ctx, cancel := context.WithTimeout(ctx, 2*requestTimeout)
	defer cancel()
	rng := rand.New(rand.NewPCG(seed, 0))
	past := strconv.FormatInt(r.pastRevision(rng), 10)
	target := "/api/v1/namespaces/" + guardedNamespace + "/pods?fieldSelector=" + s.selector + load.Pick(rng,
		"", "&resourceVersion=0", "&resourceVersionMatch=Exact&resourceVersion="+past, "&watch=true", "&watch=true&resourceVersion="+past)
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, server+target, nil)
	if s.token != "" {
		request.Header.Set("Authorization", "Bearer "+s.token)
	}
	call := r.now()
	response, err := load.Pick(rng, s.clients...).Do(request)
	if err != nil {
		return
	}
	response.Body.Close()
	r.count(fmt.Sprintf("reads %s: %d, from memory %t", s.name, response.StatusCode, response.Header.Get(load.RevisionHeader) != ""))
	keep(r, &r.record.Gateway.Attempts, Attempt{
		Exchange: Exchange{Server: server, HTTP: true, Call: call, Return: r.now()}, User: s.name, Target: target, Allowed: response.StatusCode == http.StatusOK,
	})
}

// grantAndRevoke gives a suspect its right, and then hands that to a stand-in. A kube-apiserver that allows the
// stand-in has seen the change, whereas a refusal might only mean that it has just started.
func (r *run) grantAndRevoke(ctx context.Context, rng *rand.Rand, s suspect) {
	r.bind(ctx, rng, s.name, s.subject)
	load.Sleep(ctx, time.Duration(200+rng.IntN(1500))*time.Millisecond)
	standIn := fmt.Sprint("stand-in-", rng.Uint64())
	r.bind(ctx, rng, s.name, rbacv1.Subject{Kind: rbacv1.UserKind, Name: standIn})
	review := &authorizationv1.SubjectAccessReview{Spec: authorizationv1.SubjectAccessReviewSpec{
		User: standIn, ResourceAttributes: &authorizationv1.ResourceAttributes{Verb: "list", Resource: "pods", Namespace: guardedNamespace},
	}}
	for _, admin := range r.Gateway.admins {
		for ctx.Err() == nil {
			answer, err := admin.AuthorizationV1().SubjectAccessReviews().Create(ctx, review, metav1.CreateOptions{})
			if err == nil && answer.Status.Allowed {
				break
			}
			load.Sleep(ctx, 10*time.Millisecond)
		}
	}
	if ctx.Err() != nil {
		return
	}
	ban := Ban{User: s.name, From: r.now()}
	var attempts sync.WaitGroup
	for _, url := range r.CacheHTTP {
		seed := rng.Uint64()
		attempts.Go(func() { r.attempt(ctx, seed, s, url) })
	}
	load.Sleep(ctx, time.Duration(200+rng.IntN(1500))*time.Millisecond)
	attempts.Wait()
	ban.To = r.now()
	keep(r, &r.record.Gateway.Bans, ban)
}

// bind repeats until an update is acknowledged. Each names the version that it replaces, so none that was given up on can take effect later.
func (r *run) bind(ctx context.Context, rng *rand.Rand, name string, subject rbacv1.Subject) {
	for ; ctx.Err() == nil; load.Sleep(ctx, 50*time.Millisecond) {
		bindings := load.Pick(rng, r.Gateway.admins...).RbacV1().RoleBindings(guardedNamespace)
		binding, err := bindings.Get(ctx, name, metav1.GetOptions{})
		if err != nil {
			continue
		}
		binding.Subjects = []rbacv1.Subject{subject}
		if _, err = bindings.Update(ctx, binding, metav1.UpdateOptions{}); err == nil {
			return
		}
	}
}
