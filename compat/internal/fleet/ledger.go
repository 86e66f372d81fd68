// Package fleet runs real client-go informers against a server, times them, and checks what they hold.
// It shares no code with Tidemark: the truth is a ledger of the writes that were acknowledged.
package fleet

import (
	"cmp"
	"hash/crc64"
	"slices"
	"sort"
	"strconv"
	"sync"
	"time"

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
	// formerDigest, unless it is 0, is that of a form from before an upgrade, which a reader may still hold.
	formerDigest uint64
	// acknowledged is in nanoseconds of Unix time.
	acknowledged int64
}

// Ledger holds the acknowledged writes to one collection, by NAMESPACE/NAME.
type Ledger struct {
	mutex sync.RWMutex
	// Each key's versions are in revision order, because a key has one write in flight at most.
	versions map[string][]version
	// entries are in the order of their acknowledgement.
	entries []Entry
}

// Entry is one acknowledged write, in the form in which a ledger is copied to another process.
type Entry struct {
	Key      string
	Revision int64
	Deleted  bool
	Digest   uint64
	// IsNewForm marks no write, but a new form of the key's last one. FormerDigest is set if the old form stays valid.
	IsNewForm    bool
	FormerDigest uint64
	// At is when it was acknowledged, and Newest the highest revision by then.
	At     time.Time
	Newest int64
}

// EntryOf describes the write that left an object as it must be served.
func EntryOf(object Object) Entry {
	return Entry{Key: Key(object), Revision: revisionOf(object), Digest: digest(object)}
}

// Put records an object as it must be served.
func (l *Ledger) Put(object Object) { l.record(EntryOf(object)) }

// ChangeForm records that an upgraded server shows an object otherwise with no new write, and reports whether that is so.
// Nobody may be writing or checking the object.
func (l *Ledger) ChangeForm(object Object, oldStaysValid bool) bool {
	entry := EntryOf(object)
	states := l.since(entry.Key, entry.Revision)
	if len(states) > 1 || !states[0].is(entry.Revision) || states[0].digest == entry.Digest {
		return false
	}
	if entry.IsNewForm = true; oldStaysValid {
		entry.FormerDigest = states[0].digest
	}
	l.record(entry)
	return true
}

// Delete records a deletion.
func (l *Ledger) Delete(key string, revision int64) {
	l.record(Entry{Key: key, Revision: revision, Deleted: true})
}

func (l *Ledger) record(entry Entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entry.At, entry.Newest = time.Now(), entry.Revision
	if len(l.entries) > 0 {
		entry.Newest = max(entry.Revision, l.entries[len(l.entries)-1].Newest)
	}
	l.add(entry)
}

func (l *Ledger) add(entry Entry) {
	if l.versions == nil {
		l.versions = map[string][]version{}
	}
	if versions := l.versions[entry.Key]; entry.IsNewForm {
		last := &versions[len(versions)-1]
		last.digest, last.formerDigest = entry.Digest, entry.FormerDigest
	} else {
		l.versions[entry.Key] = append(versions, version{revision: entry.Revision, deleted: entry.Deleted, digest: entry.Digest, acknowledged: entry.At.UnixNano()})
	}
	l.entries = append(l.entries, entry)
}

// Entries lists all entries but the first skipped.
func (l *Ledger) Entries(skipped int) []Entry {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.entries[skipped:]
}

// Extend adds the next entries of the ledger that this one is a copy of.
func (l *Ledger) Extend(entries []Entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, entry := range entries {
		l.add(entry)
	}
}

// Newest is the highest revision that has been acknowledged.
func (l *Ledger) Newest() int64 { return l.newestAt(time.Now()) }

func (l *Ledger) newestAt(moment time.Time) int64 {
	entries := l.Entries(0)
	if count := sort.Search(len(entries), func(i int) bool { return entries[i].At.After(moment) }); count > 0 {
		return entries[count-1].Newest
	}
	return 0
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

var digestTable = crc64.MakeTable(crc64.ECMA)

func digest(object Object) uint64 {
	encoded, err := object.Marshal()
	if err != nil {
		panic(err)
	}
	return crc64.Checksum(encoded, digestTable)
}
