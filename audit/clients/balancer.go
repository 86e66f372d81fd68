package clients

import (
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"sync"
	"time"

	"tidemark/audit/load"
)

// balancer is the way from a stock client to the caches. It takes any that answers, and breaks most watches
// at some byte, which is often among the events of one revision.
type balancer struct {
	*run
	lock sync.Mutex
	rng  *rand.Rand
}

func (r *run) newBalancer(rng *rand.Rand) *balancer {
	return &balancer{run: r, rng: rand.New(rand.NewPCG(rng.Uint64(), 0))}
}

func (b *balancer) RoundTrip(request *http.Request) (response *http.Response, err error) {
	b.lock.Lock()
	order, client := b.rng.Perm(len(b.CacheHTTP)), load.Pick(b.rng, b.httpClients...)
	broken := b.breakSoon(b.rng, nil)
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
	if request.URL.Query().Has("watch") {
		broken.ReadCloser, response.Body = response.Body, broken
	}
	return response, nil
}

// breakingBody lets only so many more bytes through, from some time on.
type breakingBody struct {
	io.ReadCloser
	*run
	from     time.Time
	left     int
	isBroken bool
}

// breakSoon waits for a second first, since client-go lists again after a shorter watch with no event.
func (r *run) breakSoon(rng *rand.Rand, body io.ReadCloser) *breakingBody {
	return &breakingBody{body, r, time.Now().Add(time.Second + time.Duration(rng.IntN(2000))*time.Millisecond), rng.IntN(4000), false}
}

func (b *breakingBody) Read(into []byte) (int, error) {
	// A decoder may drop an error that comes with bytes, and read on. It must never get what follows the hole.
	if b.isBroken {
		return 0, io.ErrUnexpectedEOF
	}
	count, err := b.ReadCloser.Read(into)
	if b.settling.Load() || time.Now().Before(b.from) {
		return count, err
	}
	if count = min(count, b.left); count == b.left {
		err, b.isBroken = io.ErrUnexpectedEOF, true
	}
	b.left -= count
	return count, err
}
