package suite

import (
	"bytes"
	"encoding/binary"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"tidemark/compat/internal/harness"
)

// HAProxy tells gRPC to repeat a call whose server was lost before the response's headers had come.
func TestAWriteIsMadeOnlyOnceItsClientHasTheHeadersOfTheResponse(t *testing.T) {
	t.Parallel()
	cache := harness.StartCache(t, harness.StartEtcd(t, 1)[0].Endpoint)
	client := harness.PlainEtcdClient(t, cache.Etcd)
	count := func() int64 {
		found, err := client.Get(harness.Context(t), "k")
		require.NoError(t, err)
		return found.Count
	}
	connection, err := net.Dial("tcp", strings.TrimPrefix(cache.Etcd, "http://"))
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	_, err = connection.Write([]byte(http2.ClientPreface))
	require.NoError(t, err)
	framer := http2.NewFramer(connection, connection)
	require.NoError(t, framer.WriteSettings())
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range [][2]string{
		{":method", "POST"}, {":scheme", "http"}, {":path", "/etcdserverpb.KV/Put"},
		{":authority", "127.0.0.1"}, {"content-type", "application/grpc"},
	} {
		require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true}))
	put := "\x0a\x01k"
	require.NoError(t, framer.WriteData(1, true, append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(put))), put...)))
	next := func(wanted http2.FrameType) http2.Frame {
		for {
			frame, err := framer.ReadFrame()
			require.NoError(t, err)
			if kind := frame.Header().Type; kind != http2.FrameSettings && kind != http2.FrameWindowUpdate {
				require.Equal(t, wanted, kind)
				return frame
			}
		}
	}

	next(http2.FrameHeaders)
	ping := next(http2.FramePing).(*http2.PingFrame).Data
	letItArrive()
	require.Zero(t, count())
	require.NoError(t, framer.WritePing(true, ping))
	next(http2.FrameData)
	require.EqualValues(t, 1, count())
}
