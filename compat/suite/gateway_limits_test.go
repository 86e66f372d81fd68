package suite

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/harness"
	"tidemark/compat/internal/pki"
)

func TestGatewayFollowsTheFlowSchemaThatLimitPrints(t *testing.T) {
	z, _ := startShown(t)
	maps, user := inDefault+"configmaps", "system:serviceaccount:default:shipper"
	z.expectFromMemory(maps)
	kubectl := kubectlFor(t, harness.Kubeconfig(t, z.URL(), z.Admin))
	kubectl("", "create serviceaccount shipper")
	kubectl("", "create clusterrolebinding shipper --clusterrole cluster-admin --user "+user)
	token := "Bearer " + strings.TrimSpace(kubectl("", "create token shipper"))
	shipper := sure(rest.HTTPClientFor(z.Config(z.cache, pki.Pair{})))
	await := func(expected int) {
		harness.Eventually(t, func() error {
			if code, _ := fetch(t, shipper, "GET", z.cache+maps, "", "Authorization", token); code != expected {
				return fmt.Errorf("the list gets %d", code)
			}
			return nil
		})
	}
	await(http.StatusOK)
	limit := harness.MustRun(t, "", harness.TidemarkProgram(), "limit", "--user", user, "--requests-per-second=0", "--flow-schema")
	kubectl(limit, "apply -f -")
	await(http.StatusTooManyRequests)
	z.expectFromMemory(maps)
	top := harness.MustRun(t, "", harness.TidemarkProgram(), "top", "--last=5m", "--by=user", "--cache-urls", z.cache,
		"--ca", z.Admin.CA, "--cert", z.Admin.Cert, "--key", z.Admin.Key)
	assert.Contains(t, top, "refused 1 of "+user+": the priority level limit-system-serviceaccount-default-shipper is full")
	forwarded := func() (codes []int) {
		table, _ := fetch(t, shipper, "GET", z.cache+maps, "", "Authorization", token, "Accept", "application/json;as=Table;v=v1;g=meta.k8s.io")
		pretty, _ := fetch(t, shipper, "GET", z.cache+maps+"?pretty=true", "", "Authorization", token)
		return []int{table, pretty}
	}
	assert.Equal(t, []int{http.StatusTooManyRequests, http.StatusTooManyRequests}, forwarded())
	kubectl(limit, "delete -f -")
	await(http.StatusOK)
	assert.Equal(t, []int{http.StatusOK, http.StatusOK}, forwarded())
	_, metrics := fetch(t, sure(rest.HTTPClientFor(z.AdminConfig(z.cache))), "GET", z.cache+"/metrics", "")
	for _, way := range []string{"memory", "passed-on", "refused"} {
		assert.Contains(t, string(metrics), `tidemark_cache_request_seconds_count{verb="list",way="`+way+`"}`)
	}
}
