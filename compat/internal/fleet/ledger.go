// Package fleet runs real client-go informers against a server, times them, and checks what they hold.
// It shares no code with Tidemark: the truth is a ledger of the writes that were acknowledged.
package fleet

import (
	"cmp"
	"hash/maphash"
	"slices"
	"strconv"
	"sync"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// Object is any built-in object of Kubernetes.
type Object interface {
	metav1.Object
	Marshal() ([]byte, error)
}

// version is what one write left under a key.
type version struct {
	revision int64
	deleted  bool
	// digest covers every field of the object, its resourceVersion included.
	digest uint64
}

// Ledger holds the acknowledged writes to one collection, by NAMESPACE/NAME.
type Ledger struct {
	mutex sync.RWMutex
	// Each key's versions are in revision order, because a key has one write in flight at most.
	versions map[string][]version
	newest   int64
}

// Put records an object as it must be served.
func (l *Ledger) Put(object Object) {
	l.record(Key(object), version{revision: revisionOf(object), digest: digest(object)})
}

// Delete records a deletion.
func (l *Ledger) Delete(key string, revision int64) {
	l.record(key, version{revision: revision, deleted: true})
}

func (l *Ledger) record(key string, written version) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.versions == nil {
		l.versions = map[string][]version{}
	}
	l.versions[key] = append(l.versions[key], written)
	l.newest = max(l.newest, written.revision)
}

// Newest is the highest revision that has been acknowledged.
func (l *Ledger) Newest() int64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.newest
}

// since lists the states that key has had from revision on. It is absent before its first write.
func (l *Ledger) since(key string, revision int64) []version {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	all := l.versions[key]
	firstLater, _ := slices.BinarySearchFunc(all, revision+1, func(v version, r int64) int { return cmp.Compare(v.revision, r) })
	if firstLater == 0 {
		return append([]version{{deleted: true}}, all...)
	}
	return all[firstLater-1:]
}

// Key is the name under which an informer holds the object.
func Key(object metav1.Object) string {
	if object.GetNamespace() == "" {
		return object.GetName()
	}
	return object.GetNamespace() + "/" + object.GetName()
}

// revisionOf is 0, which no write has, for a resourceVersion that is not a number.
func revisionOf(object metav1.Object) int64 {
	revision, _ := strconv.ParseInt(object.GetResourceVersion(), 10, 64)
	return revision
}

var digestSeed = maphash.MakeSeed()

func digest(object Object) uint64 {
	encoded, err := object.Marshal()
	if err != nil {
		panic(err)
	}
	return maphash.Bytes(digestSeed, encoded)
}
