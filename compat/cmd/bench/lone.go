package main

import (
	"bytes"
	"context"
	"encoding/pem"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	goruntime "runtime"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apiserver/pkg/util/flushwriter"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/fleet"
	"tidemark/compat/internal/harness"
	"tidemark/compat/internal/kubelet"
)

// lone times one controller on running servers, in turn with two floors that no server can get below: the same
// controller reading a prepared answer from its own memory, and from a server that only writes that answer out.
func (s *storm) lone(connect func() *rest.Config) {
	const rounds = 5
	keys, _ := s.Keys()
	sync := func(config *rest.Config, stopWrites func() []fleet.Timing) float64 {
		ctx, stop := context.WithCancel(s.Context())
		defer stop()
		goruntime.GC()
		began := time.Now()
		one := follow(ctx, kubelet.Pods(kubernetes.NewForConfigOrDie(fleet.Observed(config)), ""), &s.pods.Ledger, keys)
		seconds := math.Inf(1)
		for math.IsInf(seconds, 1) && time.Since(began) < giveUpAfter {
			time.Sleep(time.Second)
			if at, fresh := one.FreshAt(began, time.Now()); fresh {
				seconds = at.Sub(began).Seconds()
			}
		}
		stopWrites()
		harness.Eventually(s, one.Check)
		return seconds
	}
	noWrites := func() []fleet.Timing { return nil }
	var served, decoded, received []float64
	for range rounds {
		recording := s.recordPods()
		decoded = append(decoded, sync(&rest.Config{Host: "https://memory.invalid", Transport: recording}, noWrites))
		ideal := httptest.NewUnstartedServer(recording)
		ideal.EnableHTTP2 = true
		ideal.StartTLS()
		authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: ideal.Certificate().Raw})
		received = append(received, sync(&rest.Config{Host: ideal.URL, TLSClientConfig: rest.TLSClientConfig{CAData: authority}}, noWrites))
		ideal.Close()
		served = append(served, sync(connect(), s.churn()))
		// The collector's pace depends on the size of the heap, so every run must have the recording in it.
		goruntime.KeepAlive(recording)
	}
	report := func(name string, times []float64) {
		slices.Sort(times)
		s.record("lone: "+name+", median (range), s", "%.2f (%.2f-%.2f)", quantile(times, 0.5), times[0], quantile(times, 1))
	}
	report("controller fresh", served)
	report("its decoding alone", decoded)
	report("its decoding, TLS and HTTP/2 alone", received)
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
	send := func(kind string, pod runtime.Object) {
		event := &metav1.WatchEvent{Type: kind, Object: runtime.RawExtension{Raw: encode(protobuf.Serializer, pod)}}
		_, err := frames.Write(encode(protobuf.StreamSerializer.Serializer, event))
		require.NoError(s, err)
	}
	list := &corev1.PodList{TypeMeta: metav1.TypeMeta{Kind: "PodList", APIVersion: "v1"}}
	list.ResourceVersion = fmt.Sprint(s.pods.Ledger.Newest())
	for pod := range s.pods.All {
		send("ADDED", pod)
		list.Items = append(list.Items, *pod.(*corev1.Pod))
	}
	send("BOOKMARK", &corev1.Pod{
		TypeMeta:   metav1.TypeMeta{Kind: "Pod", APIVersion: "v1"},
		ObjectMeta: metav1.ObjectMeta{ResourceVersion: list.ResourceVersion, Annotations: map[string]string{metav1.InitialEventsAnnotationKey: "true"}},
	})
	return &recording{stream.Bytes(), encode(protobuf.Serializer, list)}
}

func (r *recording) body(request *http.Request) io.Reader {
	// A watch stays open, and silent, until its client stops.
	silence, end := io.Pipe()
	context.AfterFunc(request.Context(), func() { end.Close() })
	switch query := request.URL.Query(); {
	case query.Has("sendInitialEvents"):
		return io.MultiReader(bytes.NewReader(r.stream), silence)
	case query.Has("watch"):
		return silence
	default:
		return bytes.NewReader(r.list)
	}
}

func (r *recording) RoundTrip(request *http.Request) (*http.Response, error) {
	header := http.Header{"Content-Type": {runtime.ContentTypeProtobuf}}
	return &http.Response{StatusCode: http.StatusOK, Header: header, Body: io.NopCloser(r.body(request)), Request: request}, nil
}

func (r *recording) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	response.Header().Set("Content-Type", runtime.ContentTypeProtobuf)
	response.(http.Flusher).Flush()
	// An error means that the client has stopped.
	_, _ = io.Copy(flushwriter.Wrap(response), r.body(request))
}
