package record

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"k8s.io/apimachinery/pkg/watch"
)

func TestTheCheckFindsEachBrokenPromise(t *testing.T) {
	red, first, second := Selection{Color: "red"}, &version{"a", "red", 1, 5}, &version{"a", "blue", 2, 8}
	added, left := event{watch.Added, 5, stamped(1, 5)}, event{watch.Deleted, 8, stamped(1, 8)}
	bookmark := func(revision int64) event { return event{kind: watch.Bookmark, revision: revision} }
	check := func(listed state, events ...event) error {
		changes := []change{{5, nil, first}, {8, first, second}}
		return (&Record{changes: changes, states: []state{listed}, streams: []*stream{{red, 2, events}}}).Check()
	}
	exact := state{red, 5, 7, added.digest}
	assert.NoError(t, check(exact, added, bookmark(7), left, bookmark(9)))
	assert.ErrorContains(t, check(state{red, 8, 7, added.digest}), "acknowledged")
	assert.ErrorContains(t, check(state{red, 5, 8, added.digest}), "not etcd's")
	for name, events := range map[string][]event{
		"a gap":                  {left},
		"a duplicate":            {added, added},
		"an early bookmark":      {added, bookmark(8)},
		"a bookmark that is old": {added, bookmark(4)},
		"the wrong type":         {added, {watch.Modified, 8, stamped(2, 8)}},
	} {
		assert.Error(t, check(exact, events...), name)
	}
}
