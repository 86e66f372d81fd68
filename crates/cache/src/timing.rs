//! The times that the HTTP side and the hand-off go by, and the relations between them.
//!
//! Those counted in [`Ticks`] stand still while the process is frozen, so that a thaw does not find
//! every client overdue at once.

use std::ops::Range;
use std::time::Duration;

use tidemark_mirror::ticks::{Ticks, seconds};

// What clients and probers do, which the times below have to fit.

/// client-go lists again after a watch that ends within this time and brought nothing.
const CLIENT_GO_SHORT_WATCH: Duration = Duration::from_secs(1);
/// The default timeout of a kubelet's or a balancer's health check.
const PROBER_TIMEOUT: Duration = Duration::from_secs(1);
/// A stopping server cuts off the connections that are still open after this long.
const SERVER_DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

// Holding a request.

/// How long a read waits for a revision that the store has not reached, as in kube-apiserver.
pub const FUTURE_REVISION_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a request may still be held once its connection has been told to close.
pub const CLOSING_GRACE: Duration = Duration::from_secs(1);
/// A refused client is told to come back after a random time in this range.
pub const RETRY_AFTER: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(4);
/// How long `/readyz` waits for a proof of freshness.
pub const READINESS_TIMEOUT: Duration = Duration::from_millis(900);

/// An answer counts as unread once it has waited this long for its reader.
pub const UNREAD_AFTER: Ticks = seconds(2);

/// While others of its class are being read, an unread answer keeps its seat for this long, since its
/// client may only be short of CPU. Whoever waits for that seat is refused after 10 s at the soonest.
pub const EVICT_AFTER: Ticks = seconds(8);

// Watches.

/// A resume costs the cache the events since the client's last bookmark, so bookmarks are frequent.
pub const BOOKMARK_INTERVAL: Duration = Duration::from_secs(4);
/// kube-apiserver remembers 34 s of a kind with 3,000 writes a second, and an outage has to fit into that.
pub const SHORT_BOOKMARK_INTERVAL: Duration = Duration::from_secs(1);
/// The longest life of a watch that names no timeout and takes no bookmarks, as in kube-apiserver.
pub const DEFAULT_WATCH_LIFETIME: Duration = Duration::from_secs(60 * 60);
/// For this long after kube-apiserver would have ended a watch, it may still read on to a bookmark.
pub const DEADLINE_GRACE: Duration = Duration::from_secs(2);
/// A watch that has sent nothing is kept open at least this long.
pub const MIN_SILENT_LIFETIME: Duration = Duration::from_millis(1200);
pub const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
/// How long a WebSocket's client has to read the last events and answer the closing message.
pub const WEBSOCKET_CLOSE_TIMEOUT: Duration = Duration::from_secs(10);

// Getting past a revision that a watch cannot resume from.

/// How long to wait for somebody else's write before the cache makes one. It is also the shortest
/// time between two of the cache's own.
pub const ADVANCE_GRACE: Duration = Duration::from_millis(20);
/// After this long a list is answered, or a watch ended, at the revision that it has.
pub const ADVANCE_TIMEOUT: Duration = Duration::from_secs(1);

// Sending watchers to other caches.

/// How long a cache that has lost its window sends resuming clients on. If there is no other cache,
/// they hear "too old" this much later.
pub const EVACUATION_PERIOD: Duration = Duration::from_secs(3);
/// Keeps a client that is sent on, and brought straight back, from spinning.
pub const MIN_SEND_ON_PAUSE: Duration = Duration::from_millis(25);
/// How long a watcher waits at a cache that has no proof, if the balancer knew of none better. Another
/// cache may have recovered by then. Up to a quarter is added at random.
pub const WAIT_FOR_PROOF: Duration = Duration::from_secs(15);
/// The same if nobody checks the cache's health.
pub const LONGEST_UNCHECKED_WAIT: Duration = Duration::from_secs(10);
/// A balancer that asks less often than this cannot be relied on to know how the cache is.
pub const BALANCER_SILENCE: Duration = Duration::from_secs(3);
/// How often the cache measures its load, and moves connections.
pub const SHEDDER_STEP: Duration = Duration::from_millis(100);
/// With no proof for this long it refuses consistent reads, so its peers do not count on it.
pub const UNREADY_STALENESS: Duration = Duration::from_secs(3);
/// For so long a sick cache sees to it that a connection which it has dismissed is not stuck.
pub const LONGEST_DEPARTURE: Duration = Duration::from_secs(10);
/// Watchers that all left at once would queue at the next cache, or overflow its port.
pub const DEPARTURE_GAP: Duration = Duration::from_micros(250);
/// However many watchers there are, each leaves within this time of its connection being told to close.
pub const LONGEST_DRAIN: Duration = Duration::from_secs(2);
/// Until the balancer and the peers know that a cache is stopping. HAProxy needs two checks, 250 ms apart.
pub const STOP_NOTICE: Duration = Duration::from_secs(1);
/// However many connections a stopping cache has, it has told all of them to close after this long.
pub const LONGEST_HANDOVER: Duration = Duration::from_secs(10);

const fn millis(time: Duration) -> u128 {
    time.as_millis()
}

const _: () = {
    assert!(millis(MIN_SILENT_LIFETIME) > millis(CLIENT_GO_SHORT_WATCH));
    assert!(millis(READINESS_TIMEOUT) < millis(PROBER_TIMEOUT));
    // A stopping cache ends every watch cleanly, and answers every request that it holds.
    assert!(millis(LONGEST_DRAIN) + millis(ADVANCE_TIMEOUT) < millis(SERVER_DRAIN_TIMEOUT));
    assert!(millis(MIN_SILENT_LIFETIME) < millis(SERVER_DRAIN_TIMEOUT));
    assert!(millis(CLOSING_GRACE) < millis(SERVER_DRAIN_TIMEOUT));
    // Nearly all of the time is left for the write itself.
    assert!(10 * millis(ADVANCE_GRACE) < millis(ADVANCE_TIMEOUT));
    // A client that is sent on is held for the silent lifetime, and still gets a second try.
    assert!(2 * millis(MIN_SILENT_LIFETIME) < millis(EVACUATION_PERIOD));
};
