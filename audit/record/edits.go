package record

import "time"

// Edited is a record of writes over HTTP, to a few pods that nobody writes in any other way.
type Edited struct {
	Edits []Edit
	// Changes are what the members' watches showed of those pods, by revision.
	Changes map[int64]Change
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
