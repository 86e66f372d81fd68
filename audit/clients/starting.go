package clients

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"tidemark/audit/load"
	. "tidemark/audit/record"
)

// loadBallast writes objects that do not compress, under keys that are copied before any pod.
func (r *run) loadBallast() error {
	rng := rand.NewChaCha8([32]byte{})
	for mebibyte := range r.BallastMiB {
		var puts []clientv3.Op
		for i := range 128 {
			noise := make([]byte, 6<<10)
			_, _ = rng.Read(noise) // It cannot fail.
			object, err := json.Marshal(map[string]any{"metadata": struct{}{}, "binaryData": map[string][]byte{"noise": noise}})
			if err != nil {
				return err
			}
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("/registry/leases/ballast/b%d-%d", mebibyte, i), string(object)))
		}
		ctx, cancel := context.WithTimeout(context.Background(), settleLimit)
		got, err := r.servers[0].Txn(ctx).Then(puts...).Commit()
		if cancel(); err != nil {
			return fmt.Errorf("cannot load the ballast: %w", err)
		}
		r.record.Base = got.Header.Revision
	}
	return nil
}

// noteFills records the times between two answers in which a cache said that it has no copy.
func (r *run) noteFills(ctx context.Context, server string) {
	client := &http.Client{Timeout: time.Second}
	for fill := (Fill{Server: server}); ctx.Err() == nil; load.Sleep(ctx, 50*time.Millisecond) {
		status, asked := struct{ Filled bool }{true}, r.now()
		if response, err := client.Get(server + "/tidemark/status"); err == nil {
			_ = json.NewDecoder(response.Body).Decode(&status) // No answer counts as filled.
			response.Body.Close()
		}
		switch {
		case status.Filled && fill.From > 0:
			keep(r, &r.record.Fills, fill)
			fill.From = 0
		case !status.Filled && fill.From == 0:
			fill.From = r.now()
		case !status.Filled:
			fill.To = asked
		}
	}
}

// readAsAgent asks only for what a starting cache can serve, so that it is never held until the copy is done.
func (r *run) readAsAgent(ctx context.Context, rng *rand.Rand, server string) {
	read := Read{Freshness: load.Pick(rng, Consistent, Consistent, Consistent, Any, AtLeast)}
	if read.Freshness == AtLeast {
		read.Asked = r.acknowledged.Load()
	}
	if read.Span = keyIn(rng, Hot).Span(); rng.IntN(2) == 0 {
		read.Filter = Filter{Span: load.Pick(rng, hotNamespace(rng), hotNamespace(rng), Leased), Node: load.Pick(rng, "n0", "n1", "n2"), Labels: load.Pick(rng, "", load.Pick(rng, selectors...))}
		if rng.IntN(20) == 0 {
			read.Span = Pods
		}
	}
	r.list(ctx, load.Pick(rng, r.httpClients...), server, read)
}
