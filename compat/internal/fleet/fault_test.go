package fleet

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAReaderHasRecoveredOnceItsLastStaleSpellIsOver(t *testing.T) {
	second := func(n float64) time.Time { return time.UnixMilli(int64(1000 * n)) }
	lost, left := &net.TCPAddr{Port: 1}, &net.TCPAddr{Port: 2}
	watched := func(from net.Addr, opened float64, ended ...float64) watch {
		w := watch{asked: second(opened), opened: second(opened), from: from}
		for _, at := range ended {
			w.ended = second(at)
		}
		return w
	}
	// The fault is at second 100, and the key's second version is acknowledged at 103.
	var never time.Time
	for name, c := range map[string]struct {
		watches   []watch
		delivered float64
		want      time.Time
	}{
		"untouched":                     {[]watch{watched(left, 1)}, 103.5, second(100)},
		"stalled behind an open watch":  {[]watch{watched(left, 1)}, 140, second(140)},
		"still stalled":                 {[]watch{watched(left, 1)}, 0, never},
		"moved from the lost server":    {[]watch{watched(lost, 1, 100.2), watched(left, 100.5)}, 103, second(100.5)},
		"moved, and then stalled":       {[]watch{watched(lost, 1, 101), watched(left, 102)}, 109, second(109)},
		"told only after the horizon":   {[]watch{watched(lost, 1, 145), watched(left, 146)}, 146.5, second(146.5)},
		"never told, and lacks nothing": {[]watch{watched(lost, 1)}, 103, never},
		"sent away for a moment":        {[]watch{watched(left, 1, 110), watched(left, 110.5)}, 103, second(100)},
		"sent away for long":            {[]watch{watched(left, 1, 110), watched(left, 115)}, 103, second(115)},
		"sent away after the horizon":   {[]watch{watched(left, 1, 130), watched(left, 135)}, 103, second(100)},
	} {
		r := &Reader{ledger: &Ledger{}, keys: []string{"a"}, watches: c.watches, deliveries: []delivery{{second(1), "a", 1}}}
		r.ledger.Extend([]Entry{{Key: "a", Revision: 1, Newest: 1, At: second(0)}, {Key: "a", Revision: 2, Newest: 2, At: second(103)}})
		if c.delivered != 0 {
			r.deliveries = append(r.deliveries, delivery{second(c.delivered), "a", 2})
		}
		at, isOver := r.RecoveredAt(Fault{second(100), func(from net.Addr) bool { return from == left }}, second(200))
		assert.Equal(t, c.want, at, name)
		assert.Equal(t, !c.want.IsZero(), isOver, name)
	}
}
