package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"k8s.io/apimachinery/pkg/runtime/serializer/protobuf"
	"k8s.io/client-go/kubernetes/scheme"

	"tidemark/compat/internal/cluster"
	"tidemark/compat/internal/peer"
)

const podPrefix = "/registry/pods/"

// refill shows what the peer loses by the benchmark storing JSON, since protobuf is its default.
func refill(ctx context.Context, args []string) error {
	flags := flag.NewFlagSet("refill", flag.ExitOnError)
	dir := flags.String("data-dir", "peer-data", "a running `peer up` that holds JSON pods; they are rewritten as protobuf")
	listen := flags.String("listen", "127.0.0.1:7599", "a free address for the kube-apiserver being timed")
	runs := flags.Int("runs", 3, "refills to time in each encoding")
	_ = flags.Parse(args)
	description, err := cluster.Read(*dir)
	if err != nil {
		return err
	}
	server, err := peer.APIServer(sibling("kube-apiserver"), "refill", *listen, description.Endpoints(), *dir)
	if err != nil {
		return err
	}
	report := func(encoding string) error {
		for range *runs {
			took, err := timeRefill(ctx, description, peer.Tuned(server), *dir)
			if err != nil {
				return err
			}
			fmt.Printf("%s: first consistent list after %.2f s\n", encoding, took.Seconds())
		}
		return nil
	}
	if err := report("json"); err != nil {
		return err
	}
	if err := rewriteAsProtobuf(ctx, description.Endpoints()); err != nil {
		return err
	}
	return report("protobuf")
}

func timeRefill(ctx context.Context, description cluster.Description, server cluster.Node, logDir string) (time.Duration, error) {
	client, err := description.HTTPClient()
	if err != nil {
		return 0, err
	}
	start := time.Now()
	process, err := server.Start(logDir)
	if err != nil {
		return 0, err
	}
	defer process.Stop(os.Kill)
	// A list with a selector is refused until the watch cache is full.
	err = process.AwaitOK(ctx, client, server.HTTP+"/api/v1/pods?fieldSelector=spec.nodeName%3Dnone")
	return time.Since(start), err
}

func rewriteAsProtobuf(ctx context.Context, endpoints []string) error {
	client, err := clientv3.New(clientv3.Config{Endpoints: endpoints})
	if err != nil {
		return err
	}
	defer client.Close()
	encoder := protobuf.NewSerializer(scheme.Scheme, scheme.Scheme)
	var writers errgroup.Group
	writers.SetLimit(256)
	for next, more := podPrefix, true; more; {
		page, err := client.Get(ctx, next, clientv3.WithRange(clientv3.GetPrefixRangeEnd(podPrefix)), clientv3.WithLimit(10_000))
		if err != nil {
			return err
		}
		if page.Count == 0 {
			return errors.New("the store holds no pods: run a workload against it first")
		}
		for _, stored := range page.Kvs {
			writers.Go(func() error {
				pod, _, err := scheme.Codecs.UniversalDeserializer().Decode(stored.Value, nil, nil)
				if err != nil {
					return err
				}
				var encoded bytes.Buffer
				if err := encoder.Encode(pod, &encoded); err != nil {
					return err
				}
				_, err = client.Put(ctx, string(stored.Key), encoded.String())
				return err
			})
		}
		next, more = string(page.Kvs[len(page.Kvs)-1].Key)+"\x00", page.More
	}
	return writers.Wait()
}
