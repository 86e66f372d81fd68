//! A member's life from start to stop, and the founding of new histories.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;

use crate::applier::Applier;
use crate::dispatch::Dispatcher;
use crate::engine::{Engine, Exit, Overrule, Restart};
use crate::machine::Machine;
use crate::membership::{founder_id, random_id};
use crate::node::{Request, Shared};
use crate::storage::log::Scan;
use crate::storage::snapshot::Staged;
use crate::storage::{self, Held, Loaded, fatal, snapshot};
use crate::wire::{Disputes, Identity, Membership, Position, SnapshotHeader};
use crate::workers::Workers;
use crate::{Config, Disk, Error, Fatal, Phase, discovery};

/// Where a restored history starts: past anything that a first boot writes before it has chosen
/// its identity, so that no such log can pass for this one.
pub(crate) const RESTORED_POSITION: Position = Position {
    term: 1,
    index: 1 << 16,
};

/// Prepares an empty data directory to start a new history from `state`, and returns the
/// history's identity. The other members in `config` must start with empty directories.
pub async fn found(
    config: &Config,
    disk: &dyn Disk,
    state: impl Iterator<Item = Bytes> + Send,
) -> Result<u64, Fatal> {
    found_after(config, disk, state, async { Ok(()) }).await
}

/// As [`found`], but only if `last_check` passes once the state is on the disk.
pub async fn found_after<E: From<Fatal>>(
    config: &Config,
    disk: &dyn Disk,
    state: impl Iterator<Item = Bytes> + Send,
    last_check: impl Future<Output = Result<(), E>>,
) -> Result<u64, E> {
    config.check()?;
    storage::begin_founding(disk).await?;
    let mut random = StdRng::seed_from_u64(config.seed);
    let (id, history) = (founder_id(&config.name), random_id(&mut random));
    let membership =
        Membership::founding(&config.members).refounded(id, RESTORED_POSITION.index, history);
    let membership = Some(Membership {
        awaits_copies: !membership.has_enough_copies(),
        ..membership
    });
    let header = SnapshotHeader {
        position: Some(RESTORED_POSITION),
        membership: membership.clone(),
        copied_from: 0,
    };
    let written = snapshot::write(disk, &header, state, random.random()).await;
    written.map_err(Fatal::Disk)?;
    last_check.await?;
    let identity = Identity {
        id,
        name: config.name.clone(),
        membership,
        is_known_lone: config.founds_lone_store(),
        ..Identity::default()
    };
    let finished = storage::finish_founding(disk, &identity).await;
    finished.map_err(Fatal::Disk)?;
    Ok(history)
}

/// Runs one member. Dropping it, or its future, stops the member as a crash would.
pub struct Runner<R> {
    pub(crate) shared: Arc<Shared>,
    pub(crate) machine: Machine<R>,
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) requests: mpsc::UnboundedReceiver<Request<R>>,
}

struct StopOnDrop(Arc<Shared>);

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        self.0.set_phase(Phase::Stopped);
    }
}

impl<R: Send + 'static> Runner<R> {
    /// Runs until `shutdown` or a fatal error. On shutdown it first hands over its leadership, so
    /// keep serving [`Node::peer_service`](crate::Node::peer_service) until this returns.
    pub async fn run(self, shutdown: CancellationToken) -> Result<(), Fatal> {
        let Self {
            shared,
            mut machine,
            disk,
            mut requests,
        } = self;
        let _stop = StopOnDrop(shared.clone());
        shared.config.check()?;
        let mut random = StdRng::seed_from_u64(shared.config.seed);
        let workers = Workers::new(disk.clone());
        let (mut held, mut overruled) = (Held::default(), None);

        // Each turn is one incarnation. Only a change of history or identity starts another.
        loop {
            let opening = open(shared.clone(), disk.clone(), machine, held, &workers);
            let (identity, loaded, loaded_machine) = tokio::select! {
                biased;
                () = shutdown.cancelled() => return Ok(()),
                opened = opening => opened?,
                () = refuse(&mut requests) => return Ok(()),
            };

            let (jobs, applying) = Dispatcher::new(Applier::new(loaded_machine, shared.clone()));
            let mut applier = Box::pin(workers.run("apply", applying));
            let seed = random.random();
            let mut engine =
                Engine::new(shared.clone(), disk.clone(), &identity, loaded, jobs, seed);
            match overruled.take() {
                Some(Overruled::Founded) => engine.trust_disk(),
                Some(Overruled::Abandoned) => engine.is_overrule_abandoned = true,
                None => {}
            }
            let exit = tokio::select! {
                biased;
                exit = engine.run(&mut requests, &shutdown) => exit,
                ended = &mut applier => Exit::Failed(ended.err().map(fatal).expect("the engine holds its queue open")),
            };
            // The engine has learned more since `identity` was read.
            let disputes = engine.disputes.clone();
            let stopping = engine.stop();
            if matches!(exit, Exit::Restart(_) | Exit::Diverged(_)) {
                stopping.await;
            } else {
                // Nothing here uses the disk again, and leaving a write unfinished is like a crash.
                // Waiting for a stalled disk would keep clients at a member that answers nothing.
                _ = tokio::time::timeout(shared.config.election_timeout, stopping).await;
            }

            let restart = match exit {
                Exit::Stopped => return Ok(()),
                Exit::Failed(error) => return Err(error),
                Exit::Diverged(finding) => {
                    shared.set_phase(Phase::Stopped);
                    let set_aside = async move { storage::set_aside(&*disk).await };
                    workers.run("set-aside", set_aside).await?;
                    return Err(Fatal::Diverged(finding));
                }
                Exit::Restart(restart) => restart,
            };
            shared.set_phase(Phase::Loading);
            shared.is_overruling.store(false, Ordering::SeqCst);
            machine = applier.await.map_err(fatal)?;
            held = Held::default();
            let disk = disk.clone();
            match restart {
                Restart::Replaced(fetched) => {
                    tracing::warn!("the cluster's data has arrived; setting this member's aside");
                    let identity = Identity {
                        id: fetched.id,
                        membership: Some(fetched.membership),
                        // It may have promised more than the snapshot holds.
                        blank: true,
                        // The rivals of its new history come with the reports.
                        disputes: Some(Disputes {
                            rivals: Vec::new(),
                            ..disputes
                        }),
                        ..identity
                    };
                    let replacing = replace_data(disk, identity, fetched.snapshot);
                    workers.run("rejoin", replacing).await?;
                }
                Restart::AddedAgain {
                    id,
                    membership,
                    held: header,
                } => {
                    tracing::warn!("this member was removed and added again; taking its new id");
                    let identity = Identity {
                        id,
                        membership: Some(*membership),
                        disputes: Some(disputes),
                        ..identity
                    };
                    held.index = header.position.unwrap_or_default().index;
                    machine = workers
                        .run("rejoin", checkpoint(disk, machine, *header, identity))
                        .await?;
                }
                Restart::Misidentified => {
                    workers
                        .run(
                            "rejoin",
                            async move { storage::forget_identity(&*disk).await },
                        )
                        .await?;
                }
                Restart::Overruled(overrule) => {
                    held.index = overrule.held.position.unwrap_or_default().index;
                    let (bytes, random) = (shared.config.segment_bytes(), random.fork());
                    let refounding = refound(disk, machine, identity, *overrule, bytes, random);
                    let (log, outcome);
                    (machine, log, outcome) = workers.run("overrule", refounding).await?;
                    (held.log, overruled) = (Some(log), Some(outcome));
                }
            }
        }
    }
}

/// In this order, a crash leaves an old or an empty disk, and no data under the wrong identity.
async fn replace_data(disk: Arc<dyn Disk>, identity: Identity, snapshot: Staged) -> io::Result<()> {
    storage::set_aside(&*disk).await?;
    storage::write_identity(&*disk, &identity).await?;
    snapshot.publish(&*disk).await
}

/// Answers requests while no engine runs.
async fn refuse<R>(requests: &mut mpsc::UnboundedReceiver<Request<R>>) {
    while let Some(request) = requests.recv().await {
        match request {
            Request::Propose(_, _, replier, _) => drop(replier.send(Err(Error::Recovering))),
            Request::Barrier(replier, _) => drop(replier.send(Err(Error::Recovering))),
            Request::Change(_, replier) => drop(replier.send(Err(Error::Recovering.into()))),
            Request::HandOver(_, replier) | Request::Resolve(_, replier) => {
                drop(replier.send(Err(Error::Recovering.into())))
            }
            Request::Overrule(_, replier) => {
                let reason =
                    "this member has no data loaded; overrule on another, or restore a backup";
                drop(replier.send(Err(crate::ChangeError::Refused(reason.to_owned()))));
            }
            Request::Copy(_)
            | Request::Excuse(..)
            | Request::Subscribe(..)
            | Request::SendSnapshot(..) => {}
        }
    }
}

/// Finds out who this member is, and reads its disk into `machine`.
async fn open<R: Send + 'static>(
    shared: Arc<Shared>,
    disk: Arc<dyn Disk>,
    mut machine: Machine<R>,
    held: Held,
    workers: &Workers,
) -> Result<(Identity, Loaded, Machine<R>), Fatal> {
    let reader = disk.clone();
    let stored = workers
        .run("load", async move { storage::read_identity(&*reader) })
        .await
        .map_err(fatal)?;
    *shared.membership.lock() = stored
        .as_ref()
        .and_then(|identity| identity.membership.clone());
    let is_new = stored.is_none();
    let identity = match stored {
        Some(identity) => identity,
        None => discovery::discover(&shared).await,
    };
    if identity.name != shared.config.name {
        let (owner, name) = (&identity.name, &shared.config.name);
        return Err(Fatal::Config(format!(
            "the data directory belongs to member {owner}, not to {name}"
        )));
    }
    if let Some(membership) = &identity.membership {
        shared.config.check_for(membership)?;
    }
    // A load can take a minute, and the writes that are passed on meanwhile must name their history.
    let history = identity.membership.as_ref().map_or(0, |its| its.history);
    shared.status.send_modify(|status| status.history = history);
    let loading = async move {
        if is_new {
            storage::write_identity(&*disk, &identity).await?;
        }
        let membership = identity.membership.clone().unwrap_or_default();
        // Starting over replays the log from its beginning, which needs an empty machine.
        let can_start_over = held.index == 0
            && held.log.is_none()
            && membership.voters().any(|voter| voter != identity.id);
        let loaded = match storage::load(&*disk, membership.clone(), &mut machine, held).await {
            Err(error) if error.kind() == io::ErrorKind::InvalidData && can_start_over => {
                tracing::error!(
                    "{error}; setting the data aside to fetch it from the other members"
                );
                storage::set_aside(&*disk).await?;
                storage::load(&*disk, membership, &mut machine, Held::default()).await?
            }
            loaded => loaded?,
        };
        Ok((identity, loaded, machine))
    };
    workers.run("load", loading).await.map_err(fatal)
}

enum Overruled {
    Founded,
    /// The operator had gone before the record was written.
    Abandoned,
}

/// Carries out an overrule. Until its one record is in the log, the disk is an ordinary one of the
/// old history. All that is slow comes before that, and so does a write to each kind of file.
async fn refound<R: Send + 'static>(
    disk: Arc<dyn Disk>,
    machine: Machine<R>,
    identity: Identity,
    Overrule {
        held,
        record,
        membership,
        replier,
    }: Overrule,
    segment_bytes: u64,
    random: StdRng,
) -> io::Result<(Machine<R>, Scan, Overruled)> {
    let history = membership.history;
    tracing::warn!(
        history = format!("{history:x}"),
        "overruled: starting a new history from this member's log"
    );
    // The engine has saved its identity since `identity` was read.
    let identity = storage::read_identity(&*disk)?.unwrap_or(identity);
    let machine = checkpoint(disk.clone(), machine, held, identity.clone()).await?;
    let mut log = Scan::of(&*disk).await?;
    let (written, outcome) = oneshot::channel();
    if replier.send(Ok(outcome)).is_err() {
        tracing::warn!("the overrule was interrupted, and has changed nothing");
        return Ok((machine, log, Overruled::Abandoned));
    }
    log.append(disk.clone(), record, segment_bytes, random)
        .await?;
    _ = written.send(history);
    let identity = Identity {
        membership: Some(membership),
        blank: false,
        copied_from: 0,
        ..identity
    };
    storage::write_identity(&*disk, &identity).await?;
    Ok((machine, log, Overruled::Founded))
}

/// Makes the disk agree with `machine`, so that the next incarnation applies nothing twice.
async fn checkpoint<R: Send + 'static>(
    disk: Arc<dyn Disk>,
    mut machine: Machine<R>,
    header: SnapshotHeader,
    identity: Identity,
) -> io::Result<Machine<R>> {
    if let Some(position) = header.position.filter(|position| position.index > 0) {
        let chunks = machine
            .freeze(tidemark_proto::PROTOCOL)
            .map(|chunk| chunk.bytes);
        snapshot::write(&*disk, &header, chunks, identity.id).await?;
        // A fetch that failed late leaves a later snapshot, which the next load would prefer.
        snapshot::remove_newer(&*disk, position.index).await?;
    }
    storage::write_identity(&*disk, &identity).await?;
    Ok(machine)
}
