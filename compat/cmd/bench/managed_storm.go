package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
	authenticationv1 "k8s.io/api/authentication/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"
	"k8s.io/klog/v2"
)

// firstRead gets all config maps and leaves a watch open. It counts them without decoding any, since
// one machine could not hold a copy for each pod.
type firstRead func(context.Context, func() *rest.Request) (objects int, err error)

// startAtOnce starts all pods of a daemon set, each with a token of its own. The caches have yet to list the config maps.
func (m *managedRun) startAtOnce(read firstRead) {
	admin := kubernetes.NewForConfigOrDie(m.AdminConfig(m.URL())).CoreV1()
	var pods []rest.Interface
	for range m.Nodes {
		issued, err := admin.ServiceAccounts("default").CreateToken(m.Context(), "reader", &authenticationv1.TokenRequest{}, metav1.CreateOptions{})
		require.NoError(m, err)
		pods = append(pods, kubernetes.NewForConfigOrDie(m.config(issued.Status.Token)).CoreV1().RESTClient())
	}
	time.Sleep(settling)
	one, err := admin.ConfigMaps("").List(m.Context(), metav1.ListOptions{Limit: 1})
	require.NoError(m, err)

	var starts sync.WaitGroup
	cpuBefore, memoryBefore := m.usage(m.APIServers)
	var restarts atomic.Int64
	ownCPUBefore, _ := m.usage(m.servers)
	began, seconds, done := time.Now(), make([]float64, len(pods)), make(chan struct{})
	for i, pod := range pods {
		starts.Go(func() {
			request := func() *rest.Request {
				return pod.Get().Resource("configmaps").SetHeader("Accept", runtime.ContentTypeProtobuf)
			}
			objects, err := read(m.Context(), request)
			for ; err != nil; objects, err = read(m.Context(), request) {
				require.Less(m, time.Since(began), 10*time.Minute, "a pod keeps failing: %v", err)
				klog.InfoS("a pod starts over", "why", err)
				restarts.Add(1)
				time.Sleep(time.Second)
			}
			seconds[i] = time.Since(began).Seconds()
			require.EqualValues(m, 1+*one.RemainingItemCount, objects)
		})
	}
	go func() { starts.Wait(); close(done) }()
	var cpu, memory, peak float64
	for isOver := false; !isOver; peak = max(peak, memory) {
		select {
		case <-done:
			isOver = true
		case <-time.After(100 * time.Millisecond):
		}
		cpu, memory = m.usage(m.APIServers)
	}
	slices.Sort(seconds)
	m.record("fresh, p50 last, s", "%.1f %.1f", quantile(seconds, 0.5), quantile(seconds, 1))
	m.record("kube-apiservers' CPU s, memory growth MB", "%.1f %.0f", cpu-cpuBefore, 1000*(peak-memoryBefore))
	ownCPU, ownMemory := m.usage(m.servers)
	m.record("the pods' servers' CPU s, memory MB", "%.1f %.0f", ownCPU-ownCPUBefore, 1000*ownMemory)
	m.record("responses", "%s; %d reads began again", &m.ways, restarts.Load())
}

// streamState is what client-go does from 0.35 on.
func streamState(ctx context.Context, request func() *rest.Request) (objects int, err error) {
	body, err := request().Param("watch", "true").Param("sendInitialEvents", "true").Param("allowWatchBookmarks", "true").
		Param("resourceVersionMatch", "NotOlderThan").Param("timeoutSeconds", "600").Stream(ctx)
	if err != nil {
		return 0, err
	}
	for frames := bufio.NewReaderSize(body, 1<<16); ; objects++ {
		// A frame's length, and then the tag, the length and the text of its type.
		head, err := frames.Peek(4 + 2 + len("BOOKMARK"))
		if err == nil && bytes.HasPrefix(head[6:], []byte("BOOKMARK")) {
			return objects, nil
		} else if err != nil || !bytes.HasPrefix(head[6:], []byte("ADDED")) {
			body.Close()
			return 0, fmt.Errorf("the state ends with %q: %v", head, err)
		}
		_, _ = frames.Discard(4 + int(binary.BigEndian.Uint32(head)))
	}
}

// listThenWatch is what it did before.
func listThenWatch(ctx context.Context, request func() *rest.Request) (objects int, err error) {
	body, err := request().Param("resourceVersion", "0").Param("limit", "500").Stream(ctx)
	if err != nil {
		return 0, err
	}
	defer body.Close()
	list := bufio.NewReaderSize(body, 1<<16)
	// Every field that is read here has a tag of one byte, and a length.
	field := func() (tag byte, length int) {
		tag, _ = list.ReadByte()
		var long uint64
		long, err = binary.ReadUvarint(list)
		return tag, int(long)
	}
	_, _ = list.Discard(len("k8s\x00"))
	_, length := field()
	_, _ = list.Discard(length)
	field()
	var metadata metav1.ListMeta
	_, length = field()
	if head, _ := list.Peek(length); metadata.Unmarshal(head) != nil || metadata.Continue != "" {
		return 0, fmt.Errorf("the list begins with %q", head)
	}
	const itemTag = 0x12
	for tag := byte(0); ; objects++ {
		_, _ = list.Discard(length)
		if tag, length = field(); err != nil {
			return 0, err
		} else if tag != itemTag {
			_, err = request().Param("watch", "true").Param("resourceVersion", metadata.ResourceVersion).
				Param("allowWatchBookmarks", "true").Param("timeoutSeconds", "600").Stream(ctx)
			return objects, err
		}
	}
}
