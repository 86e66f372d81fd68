//! Every pause and timeout of the mirror, and the relations that must hold between them.

use std::ops::Range;
use std::time::Duration;

use crate::ticks::{TICK, Ticks, seconds};

// Reads.

/// How long a read waits for proof. It outlasts an election, and the feed's move after that.
pub const PROOF_TIMEOUT: Ticks = seconds(3);
/// A refused client backs off for longer than most refills take, so a filling mirror holds it instead.
pub const REFILL_TIMEOUT: Ticks = seconds(15);
/// While the copy keeps arriving, it holds a read for this long. Clients expect an answer within a minute.
pub const LONG_REFILL_TIMEOUT: Ticks = seconds(55);
/// How long a resuming client is held while the window is extended back to it.
pub const BACKFILL_TIMEOUT: Duration = Duration::from_secs(10);
/// A resume that has waited this long for the past of all keys asks for that of its own slice.
pub const SHARED_PAST_PATIENCE: Duration = Duration::from_secs(1);
/// After this long without proof, the mirror's watchers are better off elsewhere.
pub const CUT_OFF: Ticks = seconds(10);

// Probes.

/// With no reads at all, probes still measure the lag and move a quiet mirror's revision forward.
pub const HEARTBEAT: Ticks = 2;
/// A probe that has no answer after this long is also sent to the next member.
pub const HEDGE_DELAY: Duration = Duration::from_millis(50);
/// A connection that leaves a probe unanswered for this long is given up.
pub const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the servers that were trusted get to vouch for an unknown one, before it is compared.
pub const VOUCH_TIMEOUT: Duration = Duration::from_secs(1);
/// How often the watch that goes with a connection to etcd is used, so that no proxy ends it as idle.
pub const SENTINEL_KEEP_ALIVE: Duration = Duration::from_secs(5);
/// How long an unknown server may take at first for one step of a comparison.
pub const REPLAY_TIMEOUT: Duration = Duration::from_secs(2);
/// How often the mirror tries its home member again, and connects to those that it has lost.
pub const HOMECOMING_INTERVAL: Range<Duration> = Duration::from_secs(10)..Duration::from_secs(20);
/// How often it checks its connections to the members that it is not using.
pub const RECONNECT_INTERVAL: Duration = Duration::from_millis(200);
/// How often such a check sends etcd a call.
pub const ETCD_GREETING_INTERVAL: Duration = Duration::from_secs(1);
/// How often it reads the cluster's members. One of them must outlast the next change.
pub const ROSTER_INTERVAL: Duration = Duration::from_secs(1);

// The feed.

/// How long a starting edge waits for the last member's greeting, before it chooses among the others.
pub const GREETING_TIMEOUT: Duration = Duration::from_millis(200);
/// How long a member may stay silent about a revision that the store is known to have.
pub const FEED_SILENCE: Duration = Duration::from_millis(300);
/// A member of etcd that is as current as any other may be silent for longer, until its patience has
/// doubled to this. In all that is two seconds.
pub const CURRENT_MEMBER_SILENCE: Duration = Duration::from_millis(1_200);
/// A member that does deliver gets this many times as long to reach that revision.
pub const TRICKLE_FACTOR: u32 = 5;
/// But while another member may be quicker, it gets no longer than this at first.
pub const LONGEST_TRICKLE: Duration = Duration::from_millis(2_500);
/// For so long, streams prefer the other members to one that was left for being slow. Its probes may
/// be quick, so only a return shows whether it has recovered, and each return delays clients.
pub const SLOWNESS_MEMORY: Duration = Duration::from_secs(300);
/// If no other member is quicker, the fault is probably the cache's own. The last one gets this many.
pub const SECOND_TRICKLE_FACTOR: u32 = 50;
/// A timer that is later than this shows that the process was not running.
pub const TIMER_SLACK: Duration = Duration::from_millis(10);
/// A new connection gets this many round trips beyond that: for TCP, TLS, HTTP/2 and its first call,
/// and as much again for a queue that grows.
pub const OPENING_ROUND_TRIPS: u32 = 8;
/// A member that was also beaten to the latest probe is probably frozen, and gets this fraction.
pub const SUSPECT_DIVISOR: u32 = 6;
/// How long a starting mirror spends on receiving what one revision replaced. It leaves the reads
/// that wait meanwhile enough of [`PROOF_TIMEOUT`] for a new start.
pub const HUGE_REVISION_PATIENCE: Duration = Duration::from_millis(750);
/// etcd may drop a request for progress, so it is repeated this often.
pub const PROGRESS_RETRY: Duration = Duration::from_millis(20);
/// etcd serves a watch that is catching up only this often.
const ETCD_CATCH_UP_INTERVAL: Duration = Duration::from_millis(100);

// Bulk reads: the refill, slices and older events.

/// How long to wait for a member's next message before trying another member.
pub const BULK_SILENCE: Duration = Duration::from_secs(1);
/// The same for older events from etcd, which loads a thousand revisions before it sends any.
pub const ETCD_PAST_SILENCE: Duration = Duration::from_secs(8);
/// Each of those waits doubles when it runs out, up to this.
pub const MAX_SILENCE: Duration = Duration::from_secs(30);
/// Between a failure and the next attempt, so that dead members are not dialled in a tight loop.
pub const RETRY_PAUSE: Duration = Duration::from_millis(25);
/// The refill gives way until clients have not had to queue for this long.
pub const LULL: Duration = Duration::from_millis(50);
/// It also gives way while a probe takes this much longer than twice its least time.
pub const TOLERATED_PROBE_DELAY: Duration = Duration::from_millis(15);
/// The longest that a refill stands still for that. After it, the refill runs at least half the time.
pub const MAX_REFILL_REST: Duration = Duration::from_secs(4);
/// For so long after a start, the past of all keys gives way to nodes that wait for their own.
pub const MAX_BACKFILL_REST: Duration = Duration::from_secs(2);
/// After it has given up on older events, the mirror asks for none for this long.
pub const BACKFILL_RETRY_PAUSE: Duration = Duration::from_secs(5);
/// How often a long refill sends a probe, and changes its pace.
pub const THROTTLE_INTERVAL: Duration = Duration::from_millis(10);
/// A refill from the same revision would probably fail as the last did, so the next one waits this
/// long for a later revision. An idle store gives none.
pub const REFILL_DELAY: Duration = Duration::from_secs(1);
/// After fetching an old state, the mirror leaves the store alone for this many times as long.
pub const OLD_STATE_REST_FACTOR: u32 = 4;
/// How long such a state is kept for further pages.
pub const OLD_STATE_LIFETIME: Duration = Duration::from_secs(60);
/// After a check of its prefix that settles nothing, it does so for this many times as long.
pub const PREFIX_REST_FACTOR: u32 = 4;
/// But for no longer than this, since the feed and all reads wait for the next check.
pub const MAX_PREFIX_REST: Duration = Duration::from_millis(100);
/// And for this much longer if the prefix was wrong.
pub const MISPLACED_PAUSE: Duration = Duration::from_millis(500);

// Slices.

/// A slice that nobody has used is dropped after between one and two of these.
pub const SLICE_REVIEW: Ticks = seconds(20);
/// How long a member that would not serve slices is left alone.
pub const DECLINE_MEMORY: Duration = Duration::from_millis(500);
/// How long a reader pauses when no member can cut its slice yet.
pub const NOT_YET_PAUSE: Duration = Duration::from_millis(100);
/// A source sends something on a stream of slices each second.
pub const MISSED_HEARTBEAT: Duration = Duration::from_millis(1_200);
/// A stream that fetches slices is closed when nobody has needed it for this long.
pub const IDLE_STREAM: Duration = Duration::from_secs(2);
/// How often a reader that waits for a slice checks that the mirror still hears from the store.
pub const STALENESS_CHECK: Duration = Duration::from_millis(500);

// The window.

/// Often, so that each trim frees little and delays no event.
pub const TRIM_INTERVAL: Duration = Duration::from_millis(50);
/// How long events stay beyond the window's size, while an idle watcher has not had its turn at them.
pub const IDLE_WATCHER_GRACE: Duration = Duration::from_secs(5);

/// The time that so many ticks take.
pub const fn duration_of(ticks: Ticks) -> Duration {
    Duration::from_millis(ticks * TICK.as_millis() as u64)
}

const _: () = {
    let proof_timeout = duration_of(PROOF_TIMEOUT).as_millis();
    // An idle mirror proves itself many times before it would count as stale.
    assert!(HEARTBEAT * 10 <= PROOF_TIMEOUT);
    // Reads are refused before watchers are sent away, and held longest during a refill.
    assert!(PROOF_TIMEOUT < CUT_OFF && PROOF_TIMEOUT < REFILL_TIMEOUT);
    // A read outlasts the move away from a member that only trickles.
    assert!(FEED_SILENCE.as_millis() * (TRICKLE_FACTOR as u128) < proof_timeout);
    assert!(LONGEST_TRICKLE.as_millis() < proof_timeout);
    // A healthy etcd member is not left for its slow way of catching up.
    assert!(ETCD_CATCH_UP_INTERVAL.as_millis() * 2 < FEED_SILENCE.as_millis());
    // Even a suspect member is asked for progress again before it is left.
    assert!(PROGRESS_RETRY.as_millis() < FEED_SILENCE.as_millis() / SUSPECT_DIVISOR as u128);
    // All five members of a large store are asked long before a read gives up.
    assert!(HEDGE_DELAY.as_millis() * 10 < proof_timeout);
    assert!(REPLAY_TIMEOUT.as_millis() < proof_timeout);
};
