package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/harness"
)

// replay times ways to read the pods' past from one kube-apiserver. Each line of its input is one trial:
// REVISIONS STRETCHES AT-ONCE READERS-OF-LOAD cold|warm|h2
func replay(args []string, _ *table) {
	var w workload
	flags := flag.NewFlagSet("replay", flag.ExitOnError)
	w.define(flags, 1000, 60000, "")
	gogc := flags.String("gogc", "100", "kube-apiserver's GOGC")
	w.parse(flags, args)
	harness.Script(func(t harness.T) {
		s := &storm{T: t, workload: &w}
		_, store := harness.OnEtcd.StartMembers(s, 1)
		s.writersClient = harness.EtcdClient(s, store, store.Endpoints()...)
		pods := s.load(s.Population)
		os.Setenv("GOGC", *gogc)
		plane := s.release.StartControlPlane(s, store, 1)
		s.pin("apiservers", plane.APIServers...)
		pods.Churn(s.Context(), w.writesPerSecond)
		secure, err := rest.TLSConfigFor(plane.AdminConfig(plane.URL()))
		require.NoError(s, err)
		log.Print("ready")
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			trial := replayTrial{url: plane.URL(), secure: secure}
			fmt.Sscan(lines.Text(), &trial.revisions, &trial.stretches, &trial.atOnce, &trial.load, &trial.mode)
			log.Printf("%s: %s", lines.Text(), trial.run())
		}
	})
}

type replayTrial struct {
	url, mode                          string
	secure                             *tls.Config
	revisions, stretches, atOnce, load int
}

func (r *replayTrial) client(isHTTP2 bool) *http.Client {
	secure := r.secure.Clone()
	secure.NextProtos = nil
	return &http.Client{Transport: &http.Transport{TLSClientConfig: secure, ForceAttemptHTTP2: isHTTP2, DisableCompression: true, ReadBufferSize: 1 << 16}}
}

func (r *replayTrial) get(client *http.Client, path string) []byte {
	response, err := client.Get(r.url + path)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return body
}

func (r *replayTrial) metric(client *http.Client, name string) float64 {
	_, rest, _ := bytes.Cut(r.get(client, "/metrics"), []byte("\n"+name+" "))
	line, _, _ := bytes.Cut(rest, []byte("\n"))
	value, _ := strconv.ParseFloat(string(line), 64)
	return value
}

func (r *replayTrial) run() string {
	shared := r.client(true)
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	var loadMutex sync.Mutex
	var latencies []time.Duration
	for range r.load {
		go func() {
			for ctx.Err() == nil {
				began := time.Now()
				r.get(shared, "/api/v1/namespaces/team-0000/pods/app-00000-0000001")
				loadMutex.Lock()
				latencies = append(latencies, time.Since(began))
				loadMutex.Unlock()
			}
		}()
	}
	time.Sleep(time.Second)
	var head struct {
		Metadata struct{ ResourceVersion string }
	}
	_ = json.Unmarshal(r.get(shared, "/api/v1/namespaces/default/pods?resourceVersion=0"), &head)
	through, _ := strconv.Atoi(head.Metadata.ResourceVersion)
	garbage, cpu := r.metric(shared, "go_memstats_alloc_bytes_total"), r.metric(shared, "process_cpu_seconds_total")
	began := time.Now()
	var mutex sync.Mutex
	var yields []int
	var setups []time.Duration
	var next, lost atomic.Int64
	var readers sync.WaitGroup
	for range r.atOnce {
		readers.Go(func() {
			for nth := int(next.Add(1)) - 1; nth < r.stretches; nth = int(next.Add(1)) - 1 {
				after := through - r.revisions + r.revisions*nth/r.stretches
				end := through - r.revisions + r.revisions*(nth+1)/r.stretches
				for after < end {
					client, asked := r.client(false), time.Now()
					switch r.mode {
					case "h2":
						client = shared
					case "cold":
						r.get(shared, "/api/v1/namespaces/default/pods?fieldSelector=metadata.name%3Dx&resourceVersion=0")
						r.get(client, "/metrics/slis")
					}
					reached, first := r.watch(client, after, end)
					if reached < 0 {
						lost.Add(1)
						break
					}
					mutex.Lock()
					if setups = append(setups, first.Sub(asked)); reached < end {
						yields = append(yields, reached-after)
					}
					mutex.Unlock()
					after = reached
				}
			}
		})
	}
	readers.Wait()
	took := time.Since(began)
	time.Sleep(8*time.Second - took)
	stop()
	garbage, cpu = r.metric(shared, "go_memstats_alloc_bytes_total")-garbage, r.metric(shared, "process_cpu_seconds_total")-cpu
	loadMutex.Lock()
	defer loadMutex.Unlock()
	yields, latencies = append(yields, 0), append(latencies, 0)
	slices.Sort(yields)
	slices.Sort(setups)
	slices.Sort(latencies)
	return strings.TrimSpace(fmt.Sprintf("%.2f s, %d watches, %d lost, cut ones brought %d (least %d), first event after %d ms; in %.0f s: %.1f core-s, %.1f GB, gets p99 %d ms",
		took.Seconds(), len(setups), lost.Load(), yields[len(yields)/2], yields[min(1, len(yields)-1)], append(setups, 0)[len(setups)/2].Milliseconds(),
		time.Since(began).Seconds(), cpu, garbage/1e9, latencies[len(latencies)*99/100].Milliseconds()))
}

// watch returns the revision that it reached, or -1 after a refusal, and when its first event came.
func (r *replayTrial) watch(client *http.Client, after, end int) (reached int, first time.Time) {
	request, _ := http.NewRequest("GET", fmt.Sprint(r.url, "/api/v1/pods?watch=true&resourceVersion=", after), nil)
	request.Header.Set("Accept", "application/vnd.kubernetes.protobuf")
	response, err := client.Do(request)
	if err != nil {
		return -1, first
	}
	defer response.Body.Close()
	body, frame := bufio.NewReaderSize(response.Body, 1<<16), make([]byte, 1<<20)
	for reached = after; reached < end; {
		var length uint32
		if binary.Read(body, binary.BigEndian, &length) != nil {
			break
		}
		if _, err := io.ReadFull(body, frame[:length]); err != nil {
			break
		}
		if string(field(frame[:length], 1)) == "ERROR" {
			return -1, first
		}
		if first.IsZero() {
			first = time.Now()
		}
		reached, _ = strconv.Atoi(string(field(field(frame[:length], 2, 1)[4:], 2, 1, 6)))
	}
	return reached, first
}

func field(message []byte, path ...protowire.Number) []byte {
	for len(path) > 0 && len(message) > 0 {
		number, kind, head := protowire.ConsumeTag(message)
		if number == path[0] {
			message, _ = protowire.ConsumeBytes(message[head:])
			path = path[1:]
		} else {
			message = message[head+protowire.ConsumeFieldValue(number, kind, message[head:]):]
		}
	}
	return message
}
