package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	goruntime "runtime"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/rest"
)

// lone times one controller on running servers, in turn with the same controller reading from memory.
// The second is what its own decoding and bookkeeping cost, which no server can take away.
func (s *storm) lone(controller func(context.Context, *rest.Config) client, connect func() *rest.Config) {
	const rounds = 5
	sync := func(config *rest.Config, stopWrites func() time.Duration) float64 {
		ctx, stop := context.WithCancel(s.Context())
		defer stop()
		goruntime.GC()
		began := time.Now()
		one := clients{"controller": {controller(ctx, config)}}
		seconds := one.awaitFresh(began)["controller"][0]
		stopWrites()
		one.check(s)
		return seconds
	}
	var served, replayed []float64
	for range rounds {
		recording := s.recordPods()
		replayed = append(replayed, sync(&rest.Config{Host: "https://memory.invalid", Transport: recording}, func() time.Duration { return 0 }))
		served = append(served, sync(connect(), s.churn()))
		// The collector's pace depends on the size of the heap, so both runs must have the recording in it.
		goruntime.KeepAlive(recording)
	}
	for i, times := range [][]float64{served, replayed} {
		slices.Sort(times)
		row := []string{"lone: controller fresh", "lone: its decoding alone"}[i]
		s.record(row+", median (range), s", "%.2f (%.2f-%.2f)", quantile(times, 0.5), times[0], quantile(times, 1))
	}
}

// recording answers a streaming list, or a list and a watch, from protobuf that was rendered beforehand.
type recording struct{ stream, list []byte }

func (s *storm) recordPods() *recording {
	protobuf := serializer(runtime.ContentTypeProtobuf)
	encode := func(encoder runtime.Encoder, object runtime.Object) []byte {
		encoded, err := runtime.Encode(encoder, object)
		require.NoError(s, err)
		return encoded
	}
	var stream bytes.Buffer
	frames := protobuf.StreamSerializer.NewFrameWriter(&stream)
	send := func(kind string, pod *corev1.Pod) {
		event := &metav1.WatchEvent{Type: kind, Object: runtime.RawExtension{Raw: encode(protobuf.Serializer, pod)}}
		_, err := frames.Write(encode(protobuf.StreamSerializer.Serializer, event))
		require.NoError(s, err)
	}
	list := &corev1.PodList{TypeMeta: metav1.TypeMeta{Kind: "PodList", APIVersion: "v1"}}
	list.ResourceVersion = fmt.Sprint(s.writer.Ledger.Newest())
	for pod := range s.writer.Stored {
		send("ADDED", pod)
		list.Items = append(list.Items, *pod)
	}
	send("BOOKMARK", &corev1.Pod{
		TypeMeta:   metav1.TypeMeta{Kind: "Pod", APIVersion: "v1"},
		ObjectMeta: metav1.ObjectMeta{ResourceVersion: list.ResourceVersion, Annotations: map[string]string{metav1.InitialEventsAnnotationKey: "true"}},
	})
	return &recording{stream.Bytes(), encode(protobuf.Serializer, list)}
}

func (r *recording) RoundTrip(request *http.Request) (*http.Response, error) {
	// A watch stays open, and silent, until its client stops.
	silence, end := io.Pipe()
	context.AfterFunc(request.Context(), func() { end.Close() })
	var body io.Reader = bytes.NewReader(r.list)
	if query := request.URL.Query(); query.Has("sendInitialEvents") {
		body = io.MultiReader(bytes.NewReader(r.stream), silence)
	} else if query.Has("watch") {
		body = silence
	}
	header := http.Header{"Content-Type": {runtime.ContentTypeProtobuf}}
	return &http.Response{StatusCode: http.StatusOK, Header: header, Body: io.NopCloser(body), Request: request}, nil
}
