package suite

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/summerwind/h2spec/config"
	"github.com/summerwind/h2spec/generic"
	"github.com/summerwind/h2spec/hpack"
	"github.com/summerwind/h2spec/http2"
	"github.com/summerwind/h2spec/spec"

	"tidemark/compat/internal/harness"
)

// h2specExceptions are the cases that do not apply, each with the reason.
var h2specExceptions = map[string]string{
	"http2/3.5/2":   "without TLS the port also speaks HTTP/1.1, and answers a wrong preface in that",
	"http2/4.2/3":   "it sends 20 KB whatever the server's settings allow, and ours allow 256 KiB",
	"http2/5.3.1/1": "RFC 9113 has dropped the rules for priorities",
	"http2/5.3.1/2": "RFC 9113 has dropped the rules for priorities",
}

// h2spec is the usual test of conformance to HTTP/2 and HPACK.
func TestHTTP2PassesH2spec(t *testing.T) {
	t.Parallel()
	settings := &config.Config{
		Host: "127.0.0.1", Port: startGatheringRelay(t, harness.Up(t).Cache.Address()), Path: "/version",
		Timeout: 20 * time.Second, MaxHeaderLen: 4000, Strict: true,
	}
	var running sync.WaitGroup
	var run func(groups []*spec.TestGroup)
	cases := 0
	run = func(groups []*spec.TestGroup) {
		for _, group := range groups {
			for nth, test := range append(group.Tests, group.StrictTests...) {
				name := fmt.Sprintf("%s/%d", group.ID(), nth+1)
				if h2specExceptions[name] != "" {
					continue
				}
				connection, err := spec.Dial(settings)
				require.NoError(t, err)
				cases++
				running.Go(func() {
					defer connection.Close()
					assert.NoError(t, test.Run(settings, connection), "%s: %s", name, test.Desc)
				})
			}
			run(group.Groups)
		}
	}
	run([]*spec.TestGroup{generic.Spec(), http2.Spec(), hpack.Spec()})
	running.Wait()
	assert.Equal(t, 142, cases)
}

// startGatheringRelay returns a port that passes each burst of frames to server in one write. Otherwise
// the server may rightly answer and close a stream before the frame that a case is about has arrived.
func startGatheringRelay(t *testing.T, server string) int {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	relay := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("tcp", server)
		if err != nil {
			return
		}
		defer far.Close()
		go func() { io.Copy(near, far); near.Close() }()
		for burst, space := new(bytes.Buffer), make([]byte, 1<<16); ; {
			near.SetReadDeadline(time.Now().Add(300 * time.Millisecond))
			count, err := near.Read(space)
			burst.Write(space[:count])
			if errors.Is(err, os.ErrDeadlineExceeded) {
				burst.WriteTo(far)
			} else if err != nil {
				return
			}
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go relay(near)
		}
	}()
	return listener.Addr().(*net.TCPAddr).Port
}
