// Package record defines what the clients sent and got back. All times are on the recorder's monotonic clock.
package record

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"time"
)

const format = 4

// Record is one run, starting from an empty store at revision Base.
type Record struct {
	Format int
	Base   int64
	// Resumable is the age below which no watch may be told "too old". It is zero if history is cut short on purpose.
	Resumable time.Duration
	// SlowFills is set if the store held so much that a starting cache had to answer before its copy was done.
	SlowFills bool
	Fills     []Fill
	// Edges are the servers that hold only slices, and Strikes the deaths of their sources.
	Edges   []string
	Strikes []Strike
	// Gateway is set if the caches stood in front of kube-apiserver.
	Gateway *Gateway
	// Edited is set if the clients wrote over HTTP. The record then has no other requests.
	Edited *Edited
	// Skips are the restarts of a lone store.
	Skips   []Skip
	Writes  []Write
	Reads   []Read
	Watches []Watch
	Leases  []Lease
	// Breaches are faults that need no history to see: a malformed answer, a server that never came back.
	Breaches []string
	// Tally counts requests by kind and outcome, failed ones included.
	Tally map[string]int
}

// Item is one version of a key. Value 0 means absent. HTTP gives only Key, Value and Mod.
type Item struct {
	Key                         Key
	Value                       Value
	Mod, Create, Version, Lease int64
}

// Exchange says who was asked and when.
type Exchange struct {
	Server       string
	HTTP         bool
	Call, Return time.Duration
}

// Verb is what an operation does.
type Verb string

// The verbs of a transaction.
const (
	Put    Verb = "put"
	Delete Verb = "delete"
	Get    Verb = "get"
)

// Op is one operation of a transaction.
type Op struct {
	Verb Verb
	Span
	Value Value
	Lease int64
}

// Guard holds if the key's modification revision is Mod; 0 for an absent key.
type Guard struct {
	Key Key
	Mod int64
}

// Outcome is what a writer learned.
type Outcome string

// The outcomes of a write. A refused one must never take effect; an unknown one may, once.
const (
	Acknowledged Outcome = "acknowledged"
	Refused      Outcome = "refused"
	Unknown      Outcome = "unknown"
)

// Write is a put, a delete or a transaction.
type Write struct {
	Exchange
	Guards     []Guard
	Then, Else []Op
	Outcome    Outcome
	Revision   int64
	Succeeded  bool
	Results    [][]Item // For each operation that ran, what it read or replaced.
}

// Branch gives the operations that ran.
func (w *Write) Branch() []Op {
	if w.Succeeded {
		return w.Then
	}
	return w.Else
}

// Freshness is which snapshots a request allows.
type Freshness string

// The kinds of freshness. AtLeast and Exact refer to the revision asked for.
const (
	Consistent Freshness = "consistent"
	Any        Freshness = "any"
	AtLeast    Freshness = "at least"
	Exact      Freshness = "exact"
)

// Read is a get, a list or one page of a list that was answered.
type Read struct {
	Exchange
	Filter
	Freshness       Freshness
	Asked, Revision int64
	Limit           int
	Items           []Item
	More            bool
	Count           int // Of all matching keys; -1 if the answer did not say.
	// Held marks the contents of an informer, which may have only the first events of its revision.
	Held bool
	// Undated marks a get that kube-apiserver answered, which names no revision.
	Undated bool
}

// Event is one change. Type is PUT or DELETE from etcd, and ADDED, MODIFIED or DELETED from HTTP.
type Event struct {
	Type string
	Item
	Previous Item // Only from etcd.
}

// Message is one response on a watch: events, or else a progress notification or bookmark.
type Message struct {
	At       time.Duration
	Events   []Event
	Progress int64
}

// Revision is how far the message takes its watch.
func (m Message) Revision() int64 {
	if len(m.Events) > 0 {
		return m.Events[len(m.Events)-1].Mod
	}
	return m.Progress
}

// Watch is one stream of the changes after revision After. A streamed initial state is recorded as a Read.
type Watch struct {
	Exchange
	Filter
	Witness  bool // It watches all keys on a member, and so tells the checker the store's history.
	Stock    bool // It is all that client-go made of any number of connections, between two lists.
	After    int64
	Fresh    bool // The server chose After, and promised that it is the store's present.
	Messages []Message
	Clean    bool          // The server ended it on purpose.
	TooOld   time.Duration // When it was told so, if it was.
}

// Fill is a time during which a cache said that it had not finished its copy.
type Fill struct {
	Server   string
	From, To time.Duration
}

// Skip is a restart of a lone store, which goes on at revision To and compacts all before. Items is what it then holds.
type Skip struct {
	To    int64
	Items []Item
	At    time.Duration
}

// Strike is the killing of the source that an edge was reading from.
type Strike struct {
	Edge string
	At   time.Duration
}

// Lease is the life of one lease.
type Lease struct {
	ID        int64
	TTL       time.Duration
	Renewed   time.Duration // When the last successful grant or renewal was sent.
	Revoked   time.Duration // When a revocation was sent, if one was.
	RevokedAt int64         // The revision at which that was acknowledged, if it was.
}

// Save writes the record to a file.
func (r *Record) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	r.Format = format
	packed, _ := gzip.NewWriterLevel(file, gzip.BestSpeed)
	return errors.Join(gob.NewEncoder(packed).Encode(r), packed.Close(), file.Close())
}

// Load reads what Save wrote.
func Load(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	unpacked, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	var r Record
	if err := gob.NewDecoder(unpacked).Decode(&r); err != nil {
		return nil, err
	}
	if r.Format != format {
		return nil, fmt.Errorf("%s has format %d, not %d", path, r.Format, format)
	}
	return &r, nil
}
