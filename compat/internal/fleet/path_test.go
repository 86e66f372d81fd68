package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPathCountsOnlyTheWaitsBetweenTheStartAndTheFreshWatch(t *testing.T) {
	start := time.Now()
	at := func(seconds int) time.Time { return start.Add(time.Duration(seconds) * time.Second) }
	reader := &Reader{
		ledger: &Ledger{},
		attempts: []attempt{
			{began: at(-9), ended: at(-5)},
			{began: at(-4), ended: at(1)},
			{began: at(2), asked: at(4), ended: at(5)},
			{began: at(6), asked: at(6), ended: at(9)},
			{began: at(20), asked: at(21), ended: at(22)},
		},
		watches: []watch{{asked: at(6), opened: at(9), ended: at(20)}},
	}
	path, isFresh := reader.PathSince(start, at(30))
	require.True(t, isFresh)
	require.Equal(t, Path{Connected: at(4), Opened: at(9), Fresh: at(9), Dialling: 3 * time.Second, Held: 4 * time.Second}, path)
}
