package fleet

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// etcd holds a write that went to a dead leader for 7 s, though it has elected another after 1 to 2.
const attemptTimeout = time.Second

// commit makes one change of a key whose last write has revision last, or 0 if it is absent, and returns the change's revision.
func (w *Writer) commit(ctx context.Context, change clientv3.Op, last int64) (int64, error) {
	key := string(change.KeyBytes())
	if w.Resolver == nil && change.IsDelete() {
		response, err := w.store.Delete(ctx, key)
		if err != nil {
			return 0, err
		}
		return response.Header.Revision, nil
	}
	if w.Resolver == nil {
		response, err := w.store.Put(ctx, key, string(change.ValueBytes()))
		if err != nil {
			return 0, err
		}
		return response.Header.Revision, nil
	}
	// The comparison lets only one attempt take effect, in whatever order they arrive.
	unchanged, newest := clientv3.Compare(clientv3.ModRevision(key), "=", last), w.Ledger.Newest()
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		attempt, cancel := context.WithTimeout(ctx, attemptTimeout)
		response, err := w.store.Txn(attempt).If(unchanged).Then(change).Commit()
		cancel()
		if err == nil && response.Succeeded {
			return response.Header.Revision, nil
		}
		if err == nil {
			return w.firstChangeAfter(ctx, key, newest)
		}
	}
	return 0, ctx.Err()
}

// firstChangeAfter finds the revision of an attempt whose answer was lost. A deletion leaves it only in the history.
func (w *Writer) firstChangeAfter(ctx context.Context, key string, revision int64) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	response := <-w.Resolver.Watch(ctx, key, clientv3.WithRev(revision+1))
	if len(response.Events) == 0 {
		return 0, fmt.Errorf("%s has changed after revision %d, but a watch does not show it: %v", key, revision, response.Err())
	}
	return response.Events[0].Kv.ModRevision, nil
}
