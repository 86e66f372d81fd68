//! Takes a kind's objects and past from another cache, so that kube-apiserver sends them only once.
//!
//! A cache that has been running [gives](give) what it holds. Among caches that start together, one
//! [claims](claim) each costly read, and the others wait for it. A peer gives data and nothing else:
//! whatever it lacks or refuses is asked of kube-apiserver. See journal/kinds-from-peers.md.

mod claim;
mod frames;
mod give;
#[cfg(test)]
mod tests;
mod wire;

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use axum::body::Body;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt};
use http::Response;
use rand::seq::IndexedRandom;
use rayon::prelude::*;
use tidemark_gateway::{Awaited, Defaults, OtherCaches};
use tidemark_history::{KeyRange, KnownBases, Revision};
use tidemark_kube::Collection;
use tidemark_kv::block;
use tidemark_mirror::{Era, Event, Index, Mirror, Need, Record, Snapshot, Transfer};
use tidemark_net::threads::run_pooled;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::codec::LengthDelimitedCodec;
use tokio_util::io::StreamReader;

pub use self::claim::STORE_PATIENCE;
pub use self::frames::SharedFrames;
pub use self::give::give;
use self::wire::{Change, Part, Question, Summary};
use super::admit::{Admitter, Listed};
use super::past::Past;
use super::replayed::ShownVersions;

/// Fewer objects or events cost kube-apiserver less than a claim costs the store.
pub const WORTH_A_CLAIM: usize = 256;
/// After so many have failed it, a cache reads from kube-apiserver whoever else does.
const MAX_READERS: usize = 3;
/// So many running caches are asked at once, and the first to answer is read.
const ASKED_AT_ONCE: usize = 3;
/// One of them needs only a probe of the store, but may be serving a storm.
const RUNNING_PATIENCE: Duration = Duration::from_millis(2500);
/// A cache that reads from kube-apiserver gives up by itself before this.
const READER_PATIENCE: Duration = Duration::from_secs(30);
/// Once this cache has its own copy of the store, it waits so long for another's list, and that list's time.
const LIST_PATIENCE: Duration = Duration::from_secs(2);
const LIST_PATIENCE_PER_OBJECT: Duration = Duration::from_micros(100);
/// A transfer is given up if it is slower than a tenth of kube-apiserver.
const TRANSFER_PATIENCE: Duration = Duration::from_secs(3);
const TRANSFER_PATIENCE_PER_FRAME: Duration = Duration::from_millis(200);
const FRAMES_AT_ONCE: usize = 8;
const MAX_REFUSAL_BYTES: usize = 4096;

/// Names all that a kind's form depends on, besides its stored bytes and a custom kind's definition.
/// There is none if kube-apiserver hides its feature gates.
pub fn form_name(defaults: &Defaults, collection: &Collection) -> Option<String> {
    let (release, name) = (env!("CARGO_PKG_VERSION"), &defaults.name);
    let (version, prefix) = (&collection.version, &collection.prefix);
    (defaults.names_gates())
        .then(|| format!("{prefix} in {version} by {name} in tidemark {release}"))
}

/// The other caches that show one kind in the same form.
#[derive(Clone)]
pub struct Peers {
    pub mirror: Arc<Mirror>,
    pub caches: OtherCaches,
    pub admitter: Admitter,
    pub form: String,
    /// What the keys of the kind's claims start with.
    pub claims: String,
    /// The address of this cache's port.
    pub listening: SocketAddr,
}

/// Who is asked.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Whom {
    /// Those that were running before this cache, for what they hold.
    Running,
    /// The one that has claimed the read. If none has, this cache does.
    Reader,
}

/// A whole answer that the mirror has accepted.
struct Taken {
    from: SocketAddr,
    /// See [`Summary`].
    revision: Revision,
    digest: u64,
    changes: Vec<Change>,
}

impl Peers {
    /// Once the store's history has been replaced, a revision may mean something else to a peer's past.
    fn may_take(&self) -> bool {
        !self.mirror.has_peers_off() && self.mirror.era() == Era::FIRST
    }

    /// Some of the newest events after `margin` and up to `through`. Only those after `wanted` are waited for.
    pub async fn past(
        &self,
        whom: Whom,
        [margin, wanted, through]: [Revision; 3],
        max_bytes: usize,
    ) -> Option<Past> {
        let part = Part::Past {
            margin: margin.0,
            wanted: wanted.0,
            through: through.0,
            max_bytes,
        };
        let began = Instant::now();
        let taken = match whom {
            Whom::Running => self.ask_running(part).await,
            Whom::Reader => self.ask_reader(part, wanted, READER_PATIENCE).await,
        }?;
        let (address, floor, events) = (taken.from, taken.revision, taken.changes.len());
        let (admitter, stored) = (
            self.admitter.clone(),
            self.mirror.history().view().head.clone(),
        );
        let past = run_pooled(async move {
            ensure!((margin..through).contains(&floor), "it begins at {floor}");
            past_of(&admitter, floor, through, taken.changes, &stored)
        });
        let past = self.or_report(address, part, past.await)?;
        let (resource, took) = (self.admitter.collection().resource(), began.elapsed());
        tracing::info!(resource, %address, events, %floor, %through, ?took, "took a kind's past from another cache");
        Some(past)
    }

    /// The kind's state, of about so many `objects`. This cache has followed the kind since `start`.
    pub async fn state(&self, whom: Whom, start: Revision, objects: u64) -> Option<Listed> {
        let patience = LIST_PATIENCE + LIST_PATIENCE_PER_OBJECT.mul_f64(objects as f64);
        let taken = match whom {
            Whom::Running => self.ask_running(Part::State).await,
            Whom::Reader => {
                // That is before this process started, or a minute ago.
                let stale_through = self.mirror.history().view().floor;
                self.ask_reader(Part::State, stale_through, patience).await
            }
        }?;
        let (address, revision, sent) = (taken.from, taken.revision, taken.changes.len());
        self.mirror.history().wait_until(|it| it.has_state).await;
        let view = self.mirror.fresh_view(Need::Everything).await.ok()?;
        let admitter = self.admitter.clone();
        let listed = run_pooled(async move {
            ensure!(start <= revision, "its state is from before the request");
            let stored = view.snapshot_at(revision).ok();
            let stored = stored.with_context(|| format!("there is no copy at {revision}"))?;
            state_of(&admitter, &stored, taken.digest, taken.changes)
        });
        let listed = self.or_report(address, Part::State, listed.await)?;
        let (resource, objects) = (
            self.admitter.collection().resource(),
            listed.state.records().len(),
        );
        tracing::info!(resource, %address, objects, sent, "took a kind's objects from another cache");
        Some(listed)
    }

    async fn ask_running(&self, part: Part) -> Option<Taken> {
        let running = self.mirror.running_peers().await;
        let asked = Vec::from_iter(running.sample(&mut rand::rng(), ASKED_AT_ONCE).copied());
        (self.may_take() && !asked.is_empty()).then_some(())?;
        let taking = self.mirror.begin_taking().await.ok()?;
        let open = |address| self.open(address, None, part).map(move |it| (address, it));
        let mut answers = FuturesUnordered::from_iter(asked.into_iter().map(open));
        let first_yes = async {
            loop {
                match answers.next().await? {
                    (address, Ok(response)) => return Some((address, response)),
                    (address, Err(why)) => tracing::debug!(%address, ?part, "{why:#}"),
                }
            }
        };
        let (address, response) = timeout(RUNNING_PATIENCE, first_yes).await.ok()??;
        drop(answers);
        self.or_report(address, part, self.read(address, response, taking).await)
    }

    /// `None` if the read falls to this cache. See [`Peers::reader`] for `stale_through`.
    async fn ask_reader(
        &self,
        part: Part,
        stale_through: Revision,
        patience: Duration,
    ) -> Option<Taken> {
        let (awaited, suffix) = match part {
            Part::Past { .. } => (Awaited::Past, "past"),
            Part::State => (Awaited::State, "state"),
        };
        let (key, mut failed) = (format!("{}{suffix}", self.claims), Vec::new());
        while failed.len() < MAX_READERS && self.may_take() {
            let address = self.reader(&key, stale_through, &failed).await?;
            let overdue = async {
                // The reader needs its own copy to make a state, which takes about as long as ours.
                if awaited == Awaited::State {
                    self.mirror.history().wait_until(|it| it.has_state).await;
                }
                sleep(patience).await;
            };
            let asking = async {
                let taking = self.mirror.begin_taking().await?;
                let response = tokio::select! {
                    response = self.open(address, Some(awaited), part) => response?,
                    () = overdue => anyhow::bail!("it takes too long"),
                };
                self.read(address, response, taking).await
            };
            let answer = asking.await;
            let is_lost = (answer.as_ref()).is_err_and(|it| it.to_string().ends_with(give::LOST));
            match self.or_report(address, part, answer) {
                None if is_lost => break,
                None => failed.push(address),
                taken => return taken,
            }
        }
        None
    }

    fn or_report<T>(&self, address: SocketAddr, part: Part, used: anyhow::Result<T>) -> Option<T> {
        let resource = self.admitter.collection().resource();
        let report = |why: &anyhow::Error| {
            tracing::info!(resource, %address, ?part, "cannot use another cache: {why:#}");
        };
        used.inspect_err(report).ok().filter(|_| self.may_take())
    }

    async fn open(
        &self,
        address: SocketAddr,
        awaited: Option<Awaited>,
        part: Part,
    ) -> anyhow::Result<Response<Body>> {
        let form = self.form.clone();
        let question = wire::to_headers(&Question {
            form,
            part,
            known_bases: KnownBases::ALL.into(),
        });
        let response = self.caches.ask(address, awaited, question).await?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let refusal = axum::body::to_bytes(response.into_body(), MAX_REFUSAL_BYTES).await?;
        let refusal: serde_json::Value = serde_json::from_slice(&refusal).unwrap_or_default();
        anyhow::bail!("{status}: {}", refusal["message"].as_str().unwrap_or(""))
    }

    /// Decodes the frames on all cores, as they come.
    async fn read(
        &self,
        from: SocketAddr,
        response: Response<Body>,
        taking: Transfer,
    ) -> anyhow::Result<Taken> {
        let summary: Summary = wire::from_headers(response.headers())?;
        let bytes = (response.into_body().into_data_stream()).map_err(std::io::Error::other);
        let frames = LengthDelimitedCodec::builder()
            .little_endian()
            .max_frame_length(block::MAX_BYTES)
            .new_read(StreamReader::new(bytes));
        let collection = self.admitter.collection().clone();
        let decoding = frames.map(move |frame| {
            let collection = collection.clone();
            run_pooled(async move {
                let frame = Some(frame?).filter(|it| !it.is_empty());
                (frame.map(|it| wire::decode_frame(&collection, &it))).transpose()
            })
        });
        let mut decoded = decoding.buffered(FRAMES_AT_ONCE).boxed();
        let (mut changes, mut deadline) = (Vec::new(), Instant::now() + TRANSFER_PATIENCE);
        loop {
            let next = timeout_at(deadline, decoded.next()).await;
            match next.context("it is too slow")?.context("it broke off")?? {
                Some(more) => changes.extend(more),
                None => break,
            }
            deadline += TRANSFER_PATIENCE_PER_FRAME;
        }
        taking.accept(&summary.provenance).await?;
        Ok(Taken {
            from,
            revision: Revision(summary.revision),
            digest: summary.digest,
            changes,
        })
    }
}

/// The past that `changes` make. `stored` is any state of the mirror, and may be empty.
fn past_of(
    admitter: &Admitter,
    floor: Revision,
    through: Revision,
    changes: Vec<Change>,
    stored: &Snapshot,
) -> anyhow::Result<Past> {
    let revisions = changes.iter().map(|(record, _)| record.mod_revision);
    let bounded = [floor + 1].into_iter().chain(revisions).chain([through]);
    ensure!(bounded.is_sorted(), "its changes are out of order");
    let keys = KeyRange::prefix(admitter.collection().prefix.as_bytes());
    let is_sent = |written: &Arc<Record>| {
        let first = changes.partition_point(|(it, _)| it.mod_revision < written.mod_revision);
        let records = changes[first..].iter().map(|(record, _)| record);
        let mut same_revision = records.take_while(|it| it.mod_revision == written.mod_revision);
        same_revision.any(|it| it.key == written.key)
    };
    let mut written =
        (stored.range(&keys)).filter(|it| (floor + 1..=through).contains(&it.mod_revision));
    ensure!(written.all(is_sent), "it lacks a change that the store has");

    let index = Index::assemble(admitter.catalog.clone(), Vec::new());
    let events = changes.into_par_iter().with_min_len(1024);
    let events: Vec<_> = events
        .map(|(new, old)| Event::new(&index, new, old))
        .collect();
    let versions = events.iter().flat_map(|event| {
        let replaced = event.previous.iter().filter(|_| !event.has_stand_in());
        event.current().into_iter().chain(replaced)
    });
    let shown = ShownVersions {
        admitted: versions.cloned().collect(),
        raw: Vec::new(),
    };
    Ok(Past::Named {
        floor,
        events,
        shown,
        exhausted: None,
    })
}

/// The state in which all of `stored` is shown as it is, but for the `unlike` objects.
fn state_of(
    admitter: &Admitter,
    stored: &Snapshot,
    digest: u64,
    unlike: Vec<Change>,
) -> anyhow::Result<Listed> {
    let keys = KeyRange::prefix(admitter.collection().prefix.as_bytes());
    let all = Vec::from_iter(stored.range(&keys));
    let is_same = wire::digest(all.iter().copied()) == digest;
    ensure!(is_same, "its keys or revisions are not the store's");
    let unlike: HashMap<_, _> = unlike.iter().map(|(it, _)| (&*it.key, it)).collect();
    let shown = |stored: &&Arc<Record>| match unlike.get(&*stored.key) {
        Some(shown) => {
            let is_live = !shown.is_tombstone() && shown.mod_revision == stored.mod_revision;
            is_live.then(|| admitter.shared(stored, shown).clone())
        }
        None => stored.note.is_some().then(|| admitter.recalled(stored)),
    };
    let records: Option<_> = all.par_iter().with_min_len(1024).map(shown).collect();
    let records = records.context("it lacks an object")?;
    Ok(admitter.state(stored.revision, records))
}
