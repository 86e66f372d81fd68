package suite

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"tidemark/compat/internal/harness"
)

// The caches cannot tell a second cluster from one that has changed its prefix, so the operator has to.
func TestGatewayRefusesASecondPrefixUntilItsClientsAreMoved(t *testing.T) {
	const maps, move = inDefault + "configmaps", "collections move --from /registry/ --to /moved/"
	old, _ := startShown(t)
	watch := old.open(old.listedAt(maps) + "&allowWatchBookmarks=true")
	z := newZoo(t, harness.Oldest.StartControlPlane(t, old.Store, 1, "--etcd-prefix=/moved"))
	z.write("POST", maps, `{"metadata":{"name":"s"}}`)
	z.cache = z.StartCaches(1, "--prefix=/moved")[0].HTTP
	before := "?watch=1&resourceVersion=" + z.revision()
	expectRefusal := func(at *zoo, path, advice string) {
		harness.Eventually(t, func() error {
			if code, body := fetch(t, at.client, "GET", at.cache+path, ""); code < http.StatusTooManyRequests || !strings.Contains(body, advice) {
				return fmt.Errorf("%s: %d: %s", path, code, body)
			}
			return nil
		})
	}
	expectRefusal(z, maps+before+"&timeoutSeconds=1", move)
	expectRefusal(z, "/readyz", move)
	// Events are never served from memory.
	expectRefusal(z, inDefault+"events"+before+"&timeoutSeconds=1", move)

	command := slices.Concat([]string{harness.TidemarkProgram()}, strings.Fields(move), []string{"--allow-differences", "--endpoints", z.Store.Endpoints()[0]})
	harness.MustRun(t, "", append(command, "--ca", z.Store.CA, "--cert", z.Store.Cert, "--key", z.Store.Key)...)
	old.write("POST", maps, `{"metadata":{"name":"late"}}`)
	events, _ := io.ReadAll(watch.Body)
	assert.NotContains(t, string(events), "late")
	expectRefusal(old, "/readyz", "have moved to /moved/")

	z.awaitOK(z.cache + "/readyz")
	listed := z.listedAt(maps)
	assert.Equal(t, "410", z.outcomeOf(maps, z.open(z.cache+maps+before)))
	assert.Equal(t, "MODIFIED", z.outcomeOf(maps, z.open(listed)))
}
