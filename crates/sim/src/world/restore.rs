//! An operator who restores the store or etcd from a backup, under running caches and clients.

use std::io::Cursor;

use rand::RngExt;
use rand::rngs::StdRng;
use tidemark_consensus::MemoryDisk;
use tidemark_mirror::restores::{NOTE_KEY, Note, accept_restore};
use tidemark_mvcc::{Command, Machine};
use tidemark_proto::etcdserverpb::SnapshotRequest;
use tidemark_proto::etcdserverpb::maintenance_client::MaintenanceClient;
use tidemark_proto::tidemark::v1::order_request::Order;
use tidemark_store::backup;

use super::World;
use super::witness::download;
use crate::check::{Count, Revision};
use crate::clients;
use crate::etcd_front::EtcdLog;
use crate::machine::Ending;
use crate::process::{Process, now, revision_from_clock};
use crate::scenario::{pick, spread};
use crate::servers::member_config;

/// The least that the manual adds to the revision of etcd's backup.
const LEAST_BUMP: Revision = 1_000_000_000;

struct Backup(Vec<u8>);

impl Backup {
    fn read(&self) -> anyhow::Result<Machine> {
        backup::read(Cursor::new(&self.0))
    }

    /// Whether a cache that starts after a restore of it can tell. It cannot if the backup is that of a new
    /// etcd. Nor can it always if the note is from before `log` began, since the last bump may pass for this one's.
    fn shows_its_restore(&self, log: EtcdLog) -> anyhow::Result<bool> {
        let is_new = self.read()?.state().view.revision().0 == 1;
        Ok(!is_new
            && self
                .note()?
                .is_none_or(|it| it.mark.revision >= log.first_revision))
    }

    /// The note by which a cache that starts later judges a restore of etcd.
    fn note(&self) -> anyhow::Result<Option<Note>> {
        let state = self.read()?.state().clone();
        let note = state.view.head.get(&NOTE_KEY[..]);
        Ok(note
            .map(|it| serde_json::from_slice(&it.value.to_bytes()))
            .transpose()?)
    }
}

impl World {
    /// Restores once or twice, the second time maybe from the same backup.
    pub(super) fn restore_store(&mut self, random: &mut StdRng) -> anyhow::Result<()> {
        self.wait(random, 1600..6400)?;
        let mut backup = self.back_up()?;
        self.wait(random, 200..6400)?;
        self.restore(&backup, true, random)?;
        if random.random() {
            if random.random() {
                backup = self.back_up()?;
            }
            self.wait(random, 200..6400)?;
            self.restore(&backup, true, random)?;
        }
        Ok(())
    }

    /// Restores once or twice. One without a bump is later mended in one of the manual's two ways.
    pub(super) fn restore_etcd(&mut self, random: &mut StdRng) -> anyhow::Result<()> {
        for _ in 0..pick(random, &[1, 1, 2]) {
            self.wait(random, 1600..6400)?;
            let mut backup = self.back_up()?;
            while !backup.shows_its_restore(self.machines[0].etcd_log)? {
                self.wait(random, 400..1600)?;
                backup = self.back_up()?;
            }
            self.wait(random, 200..3200)?;
            let mut is_bumped = random.random_bool(0.3);
            self.restore(&backup, is_bumped, random)?;
            if !is_bumped {
                // The new history has the time to issue the lost revisions again.
                self.wait(random, 3200..12_800)?;
                is_bumped = random.random_bool(0.3);
                if is_bumped {
                    backup = self.back_up()?;
                    self.restore(&backup, true, random)?;
                }
            }
            if !is_bumped || !backup.note()?.is_some_and(|it| it.is_renewed) {
                self.accept(random)?;
            }
        }
        Ok(())
    }

    fn back_up(&mut self) -> anyhow::Result<Backup> {
        self.insist(self.scenario.stores.clone(), |channel| async {
            let mut member = MaintenanceClient::new(channel);
            let pieces = member.snapshot(SnapshotRequest {}).await?.into_inner();
            Ok(Backup(download(pieces).await?))
        })
    }

    /// Stops every member, and starts them on a new history. Each cache runs on, sleeps or is down meanwhile.
    fn restore(
        &mut self,
        backup: &Backup,
        is_bumped: bool,
        random: &mut StdRng,
    ) -> anyhow::Result<()> {
        let (mut machine, stores) = (backup.read()?, self.scenario.stores.clone());
        let backed_up_at = machine.state().view.revision().0;
        if is_bumped {
            let mut target = revision_from_clock();
            if self.scenario.emphasis.is_on_etcd() {
                target = target.max(backed_up_at + LEAST_BUMP);
            }
            machine.apply(Command::Raise(tidemark_history::Revision(target)), 0)?;
        }
        let state = machine.state().clone();
        let etcd_log = EtcdLog {
            token: self.machines[0].etcd_log.token + u64::from(is_bumped),
            first_revision: state.view.revision().0,
        };
        let (founder, disk) = (random.random_range(stores.clone()), MemoryDisk::default());
        let config = member_config(&self.scenario, founder, stores.clone(), random.random());
        let founded = disk.clone();
        self.command(async move {
            tidemark_consensus::found(&config, &founded, state.chunks()).await
        })??;

        tracing::info!(
            founder,
            backed_up_at,
            etcd_log.first_revision,
            "OPERATOR: restores"
        );
        self.log.lock().fork();
        self.log.lock().count(match is_bumped {
            true => Count::Restores,
            false => Count::RestoresWithoutBump,
        });
        self.witness.note_restore(backed_up_at);
        let ending = pick(random, &[Ending::Kill, Ending::PowerLoss]);
        for (host, member) in stores.zip(&mut self.machines) {
            member.end(ending, now() + spread(random, 10..640));
            member.replace_disk(match host == founder {
                true => disk.clone(),
                false => MemoryDisk::default(),
            });
            member.etcd_log = etcd_log;
            member.order = (host == founder).then_some(Order::FoundFromDisk);
        }
        let are_all_down = random.random_bool(0.3);
        for cache in &mut self.machines[self.scenario.caches.clone()] {
            let until = now() + spread(random, 800..12_800);
            match if are_all_down {
                0
            } else {
                random.random_range(0..4)
            } {
                0 => cache.end(Ending::Kill, until),
                1 => cache.freeze(until, random.random()),
                _ => {}
            }
        }
        Ok(())
    }

    /// Restarts every client, and runs `tidemark accept-restore`.
    fn accept(&mut self, random: &mut StdRng) -> anyhow::Result<()> {
        tracing::info!("OPERATOR: restarts the clients, and accepts");
        self.clients = Process::new("clients", random.random());
        self.log.lock().forget_clients();
        self.clients
            .spawn(clients::run(self.stage(), random.random()));
        let members = self.scenario.stores.clone();
        self.insist(members, |channel| async move {
            accept_restore(&channel, std::time::UNIX_EPOCH).await
        })?;
        self.log.lock().count(Count::Acceptances);
        Ok(())
    }
}
