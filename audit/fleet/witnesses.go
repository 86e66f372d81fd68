package fleet

import (
	"context"
	"math/rand/v2"
	"path"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidemark/audit/check"
)

// witnessOverlap is how many known revisions a witness asks for again, so that a member that was away must agree with them too.
const witnessOverlap = 2000

// witness is a watch of all keys on one member. The fastest witness makes the history, and the others must agree.
func (f *Fleet) witness(member *server) func(context.Context, *rand.Rand) {
	at := f.history.base
	return func(ctx context.Context, _ *rand.Rand) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		at = max(at, f.history.head.Load()-witnessOverlap)
		for response := range member.etcd.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(at+1)) {
			var versions []version
			for i, e := range response.Events {
				if strings.HasPrefix(string(e.Kv.Key), podsPrefix) {
					versions = append(versions, f.judgeStored(member.url, e.Kv))
				}
				if i+1 < len(response.Events) && response.Events[i+1].Kv.ModRevision == e.Kv.ModRevision {
					continue
				}
				if at++; e.Kv.ModRevision != at {
					f.fail(check.Stream, "a watch of all keys at %s went from revision %d to %d", member.url, at-1, e.Kv.ModRevision)
					at = f.history.head.Load()
					return
				}
				if !f.history.add(at, versions) {
					f.fail(check.Durable, "revision %d is %+v at %s, and something else at another member", at, versions, member.url)
				}
				versions = nil
			}
			if response.CompactRevision != 0 {
				at = f.history.head.Load()
			}
		}
	}
}

// judgeStored gives the version that a server sent over etcd's API.
func (f *Fleet) judgeStored(url string, kv *mvccpb.KeyValue) version {
	v := version{key: keyNamed(path.Base(string(kv.Key))), revision: kv.ModRevision}
	if isDeletion := kv.Version == 0; isDeletion {
		return v
	}
	o, err := decodeStored(kv.Value)
	claimed, isSound := f.versionOf(&o)
	if err != nil || !isSound || claimed.key != v.key {
		f.fail(check.Snapshot, "%s sent a value of %s at revision %d that nobody wrote: %.200q", url, kv.Key, kv.ModRevision, kv.Value)
	}
	v.token = claimed.token
	return v
}
