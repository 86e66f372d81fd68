package plant

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"

	"tidemark/audit/check"
	"tidemark/audit/load"
)

// FleetFault is a server's fault, acted out between the fleet's clients and sound servers, since that load keeps no record.
type FleetFault struct {
	Name   string
	Breaks check.Promise
	Tamper func(http.RoundTripper) http.RoundTripper
}

// FleetFaults must each be caught in a run whose clients write over HTTP.
var FleetFaults = []FleetFault{
	{"a watch skips an event", check.Stream, inWatches(func(line []byte) []byte { return nil })},
	{"a watch repeats an event", check.Stream, inWatches(func(line []byte) []byte { return bytes.Repeat(line, 2) })},
	{"an event has wrong contents", check.Snapshot, inWatches(func(line []byte) []byte {
		return bytes.Replace(line, []byte(`"padding":"`), []byte(`"padding":"x`), 1)
	})},
	{"a list lacks some pods", check.Snapshot, inLists(func(query url.Values) { query.Set("labelSelector", "color!=3") })},
	{"a recent revision is too old", check.Resumes, inWatches(func([]byte) []byte { return []byte(`{"type":"ERROR","object":{"code":410}}` + "\n") })},
	{"a consistent list is an old one", check.Fresh, repeatFirstLists},
	{"an acknowledged write is lost", check.Durable, onlyPretendToPatch},
}

func isList(request *http.Request) bool {
	return request.Method == http.MethodGet && request.URL.Path != "/readyz" && !request.URL.Query().Has("watch")
}

func inLists(change func(url.Values)) func(http.RoundTripper) http.RoundTripper {
	return func(way http.RoundTripper) http.RoundTripper {
		return load.RoundTripper(func(request *http.Request) (*http.Response, error) {
			if query := request.URL.Query(); isList(request) {
				request = request.Clone(request.Context())
				change(query)
				request.URL.RawQuery = query.Encode()
			}
			return way.RoundTrip(request)
		})
	}
}

// inWatches replaces one MODIFIED event of each client that asks for bookmarks, so that something follows it.
func inWatches(replace func(line []byte) []byte) func(http.RoundTripper) http.RoundTripper {
	return func(way http.RoundTripper) http.RoundTripper {
		var isReplaced atomic.Bool
		return load.RoundTripper(func(request *http.Request) (*http.Response, error) {
			response, err := way.RoundTrip(request)
			if err != nil || request.URL.Query().Get("allowWatchBookmarks") != "true" {
				return response, err
			}
			sound := response.Body
			reader, writer := io.Pipe()
			response.Body = reader
			go func() {
				defer sound.Close()
				for lines := bufio.NewReader(sound); ; {
					line, err := lines.ReadBytes('\n')
					if bytes.Contains(line, []byte(`"type":"MODIFIED"`)) && !isReplaced.Swap(true) {
						line = replace(line)
					}
					if _, closed := writer.Write(line); err != nil || closed != nil {
						writer.CloseWithError(err)
						return
					}
				}
			}()
			return response, nil
		})
	}
}

// repeatFirstLists answers a client's list as it did the first time.
func repeatFirstLists(way http.RoundTripper) http.RoundTripper {
	var first sync.Map
	return load.RoundTripper(func(request *http.Request) (*http.Response, error) {
		response, err := way.RoundTrip(request)
		if err != nil || !isList(request) || response.StatusCode != http.StatusOK {
			return response, err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err != nil {
			return nil, err
		}
		kept, _ := first.LoadOrStore(request.URL.String(), body)
		response.Body = io.NopCloser(bytes.NewReader(kept.([]byte)))
		return response, nil
	})
}

// onlyPretendToPatch makes each patch a dry run, whose answer is a success with the pod as it would have been.
func onlyPretendToPatch(way http.RoundTripper) http.RoundTripper {
	return load.RoundTripper(func(request *http.Request) (*http.Response, error) {
		if request.Method == http.MethodPatch {
			request = request.Clone(request.Context())
			request.URL.RawQuery = "dryRun=All"
		}
		return way.RoundTrip(request)
	})
}
