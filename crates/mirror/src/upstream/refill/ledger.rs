//! Which keys a copy still lacks, and who is reading them: this cache's streams, and other caches.
//!
//! Caches that start together agree on nothing beforehand. Each says which ranges it will pass on, and
//! reads from the origin only what nobody has promised. A promise counts only while its peer delivers,
//! and the owner of a range may change at any page, so a mistake costs one page. Nothing here touches a
//! socket or a clock.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tidemark_history::KeyRange;

/// How long a peer that owes keys may deliver none, before others read them.
const PATIENCE: Duration = Duration::from_millis(750);
/// What a peer has to deliver until the origin's pace is known, in bytes a second. A stream from etcd
/// brings about twice as much.
const USUAL_PACE: f64 = 50e6;

/// So many requests fill etcd's links. More would only queue before probes, feeds and kube-apiserver's reads.
const REQUESTS_OF_ALL_CACHES: usize = 12;
const FEWEST_REQUESTS: usize = 2;
/// A page takes about as long to decode and pack for other caches as to arrive. Another stream asks meanwhile.
pub const STREAMS_PER_REQUEST: usize = 2;

/// Tells caches apart. Of two that read the same keys, the one with the lower rank goes on.
pub type Rank = u64;

/// One of this cache's streams.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Reader {
    /// The peer with a whole copy that it reads from, or `None` for the origin.
    pub peer: Option<Rank>,
    pub number: usize,
}

#[derive(Default)]
pub struct Ledger {
    /// In key order. None crosses a cut.
    missing: Vec<Missing>,
    /// Nothing is claimed until then.
    is_cut: bool,
    rank: Rank,
    /// At which fraction of the parts it looks for work first. Caches that begin apart seldom collide.
    offset: f64,
    part_count: usize,
    claims: BTreeMap<Reader, KeyRange>,
    peers: BTreeMap<Rank, Peer>,
    origin: Pace,
    /// The caches that are on offer, for as long as their answers are awaited.
    expected_peers: usize,
    /// The origin is not read yet, since one of those may have a whole copy.
    is_held: bool,
    /// Those that the origin has yet to answer.
    requests: usize,
    /// For how long the origin has had nothing to send, while a few peers still owed keys.
    wait_for_stragglers: Duration,
}

#[derive(Clone)]
struct Missing {
    keys: KeyRange,
    /// The position of the part that it is left of.
    part: usize,
}

#[derive(Default)]
struct Peer {
    promised: Vec<KeyRange>,
    is_whole: bool,
    /// How far its deliveries are behind the pace that is expected of it.
    arrears: Duration,
    is_slow: bool,
}

/// What the streams from the origin have brought, and their time added up.
#[derive(Default)]
struct Pace {
    bytes: usize,
    time: Duration,
    pages: u32,
}

impl Ledger {
    pub fn new(keys: KeyRange) -> Self {
        Self {
            missing: vec![Missing { keys, part: 0 }],
            ..Self::default()
        }
    }

    pub fn is_complete(&self) -> bool {
        self.missing.is_empty()
    }

    /// `None` until it has been cut.
    pub fn part_count(&self) -> Option<usize> {
        self.is_cut.then_some(self.part_count)
    }

    pub fn has_starting_peers(&self) -> bool {
        self.peers.values().any(|it| !it.is_whole)
    }

    /// The bytes that have come from the origin.
    pub fn origin_bytes(&self) -> usize {
        self.origin.bytes
    }

    /// Cuts the keys into parts at these, which are in order, unless that has been done.
    pub fn cut(&mut self, cuts: &[Bytes]) {
        if std::mem::replace(&mut self.is_cut, true) {
            return;
        }
        self.part_count = cuts.len() + 1;
        for Missing { mut keys, .. } in std::mem::take(&mut self.missing) {
            let mut part = cuts.partition_point(|cut| *cut <= keys.start);
            while let Some(cut) = cuts.get(part).filter(|cut| keys.contains(cut)) {
                let start = std::mem::replace(&mut keys.start, cut.clone());
                let end = Some(cut.clone());
                let keys = KeyRange { start, end };
                self.missing.push(Missing { keys, part });
                part += 1;
            }
            self.missing.push(Missing { keys, part });
        }
        self.missing.retain(|it| !it.keys.is_empty());
    }

    pub fn take_place(&mut self, rank: Rank, offset: f64) {
        (self.rank, self.offset) = (rank, offset);
    }

    /// Counts so many caches as readers of the origin until they have answered.
    pub fn expect_peers(&mut self, count: usize) {
        self.expected_peers = count;
    }

    pub fn expects_peers(&self) -> bool {
        self.expected_peers > 0 || !self.peers.is_empty()
    }

    pub fn hold_origin(&mut self, is_held: bool) {
        self.is_held = is_held;
    }

    /// Whether a request may go to the origin now, if this cache alone may have `limit` of them there.
    pub fn begin_request(&mut self, limit: usize) -> bool {
        let may_ask = self.requests < limit.min(self.most_requests());
        self.requests += usize::from(may_ask);
        may_ask
    }

    pub fn end_request(&mut self) {
        self.requests -= 1;
    }

    /// Gives `reader` keys to read, if any are free. It takes the first part that `is_preferred`, and
    /// otherwise helps the others from the far end.
    pub fn claim(
        &mut self,
        reader: Reader,
        is_preferred: impl Fn(usize) -> bool,
    ) -> Option<KeyRange> {
        self.claims.remove(&reader);
        let has_its_share = reader.peer.is_none()
            && self.own_claims().count() >= STREAMS_PER_REQUEST * self.most_requests();
        if !self.is_cut || self.has_to_rest(reader) || has_its_share {
            return None;
        }
        let first_part = (self.offset * self.part_count as f64) as usize;
        let first = self.missing.partition_point(|it| it.part < first_part);
        let in_order = || self.missing[first..].iter().chain(&self.missing[..first]);
        let find = |counts: &dyn Fn(&Peer) -> bool, counts_origin: bool| {
            let is_counted = |rank: Option<Rank>| {
                rank.map_or(counts_origin, |it| self.peers.get(&it).is_some_and(counts))
            };
            let claimed = (self.claims.iter())
                .filter(|(other, _)| other.peer == reader.peer || is_counted(other.peer))
                .map(|(_, keys)| keys);
            let promised = self.peers.values().filter(|it| counts(it));
            let taken = Vec::from_iter(claimed.chain(promised.flat_map(|it| &it.promised)));
            let free = |missing: &Missing| first_outside(&missing.keys, &taken);
            let mut preferred = in_order().filter(|it| is_preferred(it.part));
            preferred
                .find_map(free)
                .or_else(|| in_order().rev().find_map(free))
        };
        // A peer with nothing else to send repeats the origin's last pages, since the origin may have stalled.
        let keys = (find(&|_| true, true))
            .or_else(|| find(&|peer| !peer.is_slow, true))
            .or_else(|| find(&|peer| !peer.is_slow, false))?;
        self.claims.insert(reader, keys.clone());
        Some(keys)
    }

    /// What `reader` should still read of its claim. If that is nothing, the claim is over.
    pub fn rest_of_claim(&mut self, reader: Reader) -> Option<KeyRange> {
        let claimed = self.claims.remove(&reader)?;
        if self.has_to_rest(reader) {
            return None;
        }
        let earlier = self.peers.range(..self.rank).map(|(_, peer)| peer);
        let taken = Vec::from_iter(earlier.filter(|it| !it.is_slow).flat_map(|it| &it.promised));
        let rest = (self.missing_in(&claimed)).find_map(|it| first_outside(&it, &taken))?;
        self.claims.insert(reader, rest.clone());
        Some(rest)
    }

    /// Caches that read the origin together divide the requests among them.
    fn most_requests(&self) -> usize {
        let is_reading = |peer: &&Peer| !peer.is_slow && !peer.is_whole;
        let caches = 1 + (self.peers.values().filter(is_reading).count()).max(self.expected_peers);
        REQUESTS_OF_ALL_CACHES.div_ceil(caches).max(FEWEST_REQUESTS)
    }

    /// The origin is spared for as long as a peer with a whole copy delivers.
    fn has_to_rest(&self, reader: Reader) -> bool {
        match reader.peer {
            Some(rank) => !self.peers.contains_key(&rank),
            None => self.is_held || self.peers.values().any(|it| it.is_whole && !it.is_slow),
        }
    }

    /// The ranges that this cache is reading from the origin.
    pub fn own_claims(&self) -> impl Iterator<Item = &KeyRange> {
        let from_origin = self.claims.iter().filter(|(it, _)| it.peer.is_none());
        from_origin.map(|(_, keys)| keys)
    }

    /// Strikes `keys` off, and returns those of them that were missing, which are the caller's to keep.
    pub fn receive(&mut self, keys: &KeyRange) -> Vec<KeyRange> {
        let (new, positions) = (Vec::from_iter(self.missing_in(keys)), self.positions(keys));
        let touched = &self.missing[positions.clone()];
        let before = touched.first().map(|first| Missing {
            keys: KeyRange {
                start: first.keys.start.clone(),
                end: Some(keys.start.clone()),
            },
            ..*first
        });
        let after = (touched.last().zip(keys.end.clone())).map(|(last, start)| Missing {
            keys: KeyRange {
                start,
                end: last.keys.end.clone(),
            },
            ..*last
        });
        let left = before.into_iter().chain(after);
        let left = Vec::from_iter(left.filter(|it| !it.keys.is_empty()));
        self.missing.splice(positions, left);
        new
    }

    /// Those of the missing ranges that overlap `keys`.
    fn positions(&self, keys: &KeyRange) -> std::ops::Range<usize> {
        let is_before = |it: &Missing| it.keys.end.as_ref().is_some_and(|end| *end <= keys.start);
        let first = self.missing.partition_point(is_before);
        let overlapping = self.missing[first..]
            .iter()
            .take_while(|it| it.keys.overlaps(keys));
        first..first + overlapping.count()
    }

    fn missing_in(&self, keys: &KeyRange) -> impl Iterator<Item = KeyRange> {
        self.missing[self.positions(keys)]
            .iter()
            .map(|it| KeyRange {
                start: (&it.keys.start).max(&keys.start).clone(),
                end: it.keys.end.iter().chain(&keys.end).min().cloned(),
            })
    }

    pub fn note_page_from_origin(&mut self, bytes: usize, took: Duration) {
        self.origin.bytes += bytes;
        self.origin.time += took;
        self.origin.pages += 1;
    }

    /// Replaces what a peer has promised.
    pub fn note_promises(&mut self, rank: Rank, promised: Vec<KeyRange>) {
        self.peers.entry(rank).or_default().promised = promised;
    }

    pub fn note_whole_peer(&mut self, rank: Rank) {
        let peer = self.peers.entry(rank).or_default();
        (peer.is_whole, peer.promised) = (true, Vec::new());
    }

    /// Counts bytes that were still missing. A peer has to bring half of what one stream from the origin does.
    pub fn note_delivery(&mut self, rank: Rank, bytes: usize) {
        let pace = match self.origin.time.is_zero() {
            true => USUAL_PACE,
            false => (self.origin.bytes as f64 / self.origin.time.as_secs_f64() / 2.0).max(1.0),
        };
        let patience = self.patience();
        if let Some(peer) = self.peers.get_mut(&rank) {
            peer.arrears =
                (peer.arrears).saturating_sub(Duration::from_secs_f64(bytes as f64 / pace));
            peer.is_slow &= peer.arrears > patience / 2;
        }
    }

    /// Frees all that a peer has promised, and all that was being read from it.
    pub fn forget_peer(&mut self, rank: Rank) {
        self.peers.remove(&rank);
        self.claims.retain(|reader, _| reader.peer != Some(rank));
    }

    /// Counts time in which this process ran against each peer that owes it keys.
    pub fn tick(&mut self, elapsed: Duration) {
        let owes = |(_, peer): &(&Rank, &Peer)| {
            peer.is_whole || (peer.promised.iter()).any(|it| !self.positions(it).is_empty())
        };
        let debtors = Vec::from_iter(self.peers.iter().filter(owes).map(|(rank, _)| *rank));
        // If most still owe keys, this cache is itself the slow one.
        let are_stragglers = 2 * debtors.len() <= self.peers.len()
            && self.origin.pages > 0
            && self.own_claims().next().is_none();
        self.wait_for_stragglers = match are_stragglers {
            true => self.wait_for_stragglers + elapsed,
            false => Duration::ZERO,
        };
        let patience = self.patience();
        for rank in debtors {
            let peer = self.peers.get_mut(&rank).expect("it was just found");
            peer.arrears = match !peer.is_whole && self.wait_for_stragglers >= patience / 4 {
                true => patience,
                false => (peer.arrears + elapsed).min(patience),
            };
            peer.is_slow |= peer.arrears == patience;
        }
    }

    /// A peer cannot pass a page on sooner than the origin sends it.
    fn patience(&self) -> Duration {
        PATIENCE.max(self.origin.time * 2 / self.origin.pages.max(1))
    }
}

/// The first run of `keys` that lies in none of `taken`.
fn first_outside(keys: &KeyRange, taken: &[&KeyRange]) -> Option<KeyRange> {
    let mut start = &keys.start;
    while let Some(covering) = taken.iter().find(|it| it.contains(start)) {
        start = covering.end.as_ref()?;
    }
    let later = taken.iter().map(|it| &it.start).filter(|it| *it > start);
    keys.contains(start).then(|| KeyRange {
        start: start.clone(),
        end: later.chain(&keys.end).min().cloned(),
    })
}

#[cfg(test)]
#[path = "ledger_tests.rs"]
mod tests;
