package clients

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"
)

// balancer is the way from a stock client to the caches. It takes any that answers, and breaks most watches
// at some byte, which is often among the events of one revision.
type balancer struct {
	*run
	encoding string
	lock     sync.Mutex
	rng      *rand.Rand
}

func (r *run) newBalancer(rng *rand.Rand, encoding string) *balancer {
	return &balancer{run: r, encoding: encoding, rng: rand.New(rand.NewPCG(rng.Uint64(), 0))}
}

func (b *balancer) RoundTrip(request *http.Request) (response *http.Response, err error) {
	b.lock.Lock()
	order, client := b.rng.Perm(len(b.CacheHTTP)), pick(b.rng, httpClients...)
	// client-go lists again after a watch of under a second with no event.
	broken := &breakingBody{run: b.run, from: time.Now().Add(time.Second + time.Duration(b.rng.IntN(2000))*time.Millisecond), left: b.rng.IntN(4000)}
	b.lock.Unlock()
	for _, i := range order {
		attempt := request.Clone(request.Context())
		if attempt.URL, err = url.Parse(b.CacheHTTP[i] + request.URL.RequestURI()); err != nil {
			return nil, err
		}
		if response, err = client.Transport.RoundTrip(attempt); err == nil {
			break
		}
	}
	if err != nil {
		return nil, err
	}
	watch, encoding := request.URL.Query().Has("watch"), response.Header.Get("Content-Type")
	b.count(fmt.Sprintf("stock clients' requests, watch %t: %d in %s", watch, response.StatusCode, encoding))
	if response.StatusCode == http.StatusOK && !strings.HasPrefix(encoding, b.encoding) {
		b.breach("%s asked for %s, and got %s", request.URL, b.encoding, encoding)
	}
	if watch {
		broken.ReadCloser, response.Body = response.Body, broken
	}
	return response, nil
}

// breakingBody lets only so many more bytes through, from some time on.
type breakingBody struct {
	io.ReadCloser
	*run
	from time.Time
	left int
}

func (b *breakingBody) Read(into []byte) (int, error) {
	count, err := b.ReadCloser.Read(into)
	if b.settling.Load() || time.Now().Before(b.from) {
		return count, err
	}
	if count = min(count, b.left); count == b.left {
		err = io.ErrUnexpectedEOF
	}
	b.left -= count
	return count, err
}
