package main

import (
	"crypto/tls"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
)

// Traffic counts what became of the clients' dials and requests.
type Traffic struct {
	// Handshakes are those that were finished, whether or not the connection was kept.
	Handshakes int64
	// Unanswered requests ended in an error of the connection. Refused ones got a 429 or a 5xx.
	Unanswered, Refused int64
}

type trafficMeter struct{ handshakes, unanswered, refused atomic.Int64 }

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

// wrap counts below client-go's own retries, which would hide a failure.
func (m *trafficMeter) wrap(inner http.RoundTripper) http.RoundTripper {
	return roundTripper(func(request *http.Request) (*http.Response, error) {
		ctx := httptrace.WithClientTrace(request.Context(), &httptrace.ClientTrace{TLSHandshakeDone: func(_ tls.ConnectionState, err error) {
			if err == nil {
				m.handshakes.Add(1)
			}
		}})
		response, err := inner.RoundTrip(request.WithContext(ctx))
		if err != nil {
			m.unanswered.Add(1)
		} else if response.StatusCode == http.StatusTooManyRequests || response.StatusCode >= http.StatusInternalServerError {
			m.refused.Add(1)
		}
		return response, err
	})
}

// Traffic gives the counts since it was last called.
func (w *Worker) Traffic(_ None, counts *Traffic) error {
	*counts = Traffic{w.traffic.handshakes.Swap(0), w.traffic.unanswered.Swap(0), w.traffic.refused.Swap(0)}
	return nil
}

// takeTraffic gives the whole fleet's counts since it was last called.
func (c *crew) takeTraffic() (sum Traffic) {
	for _, one := range ask[Traffic](c, "Traffic", None{}) {
		sum = Traffic{sum.Handshakes + one.Handshakes, sum.Unanswered + one.Unanswered, sum.Refused + one.Refused}
	}
	return sum
}
