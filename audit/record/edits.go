package record

import "time"

// Edited is a record of writes over HTTP, to a few pods that nobody writes in any other way.
type Edited struct {
	Edits []Edit
	// Changes are what the members' watches showed of those pods, by revision.
	Changes map[int64]Change
	// EtcdRestarts says that the store is an etcd whose members may all restart at once. A cache may then fail a
	// precondition by writing the version that it names again, unchanged.
	EtcdRestarts bool
}

// Pod is all that the edits can tell apart. The zero Pod is an absent one.
type Pod struct {
	UID                  string
	Revision, Generation int64
	Args, Note           string // Args has a comma before each element.
}

// Change is one version of a pod, or its deletion.
type Change struct {
	Name string
	Pod
	Seen time.Duration
}

// Action is a request about one pod.
type Action string

// Append is a JSON patch, which would show if it were repeated. Annotate is a merge patch, which often changes nothing.
const (
	Create   Action = "create"
	Update   Action = "update"
	Append   Action = "append"
	Annotate Action = "annotate"
	Remove   Action = "remove"
	Look     Action = "look"
	// Renew is no request. It is what a cache does to fail a precondition: see Edited.EtcdRestarts.
	Renew Action = "renew"
)

// Edit is one request and its answer.
type Edit struct {
	Exchange
	Action
	Name, Text string
	If         int64 // The revision that an update or a removal demands.
	Outcome    Outcome
	Code       int
	Answer     Pod // That of a removal is empty.
}
