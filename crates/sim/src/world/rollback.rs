//! All members go back to older disks before the run, behind the caches' backs.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use tidemark_consensus::MemoryDisk;
use tidemark_proto::etcdserverpb::PutRequest;
use tidemark_proto::etcdserverpb::kv_client::KvClient;

use super::World;
use crate::check::Log;
use crate::clients::{self, OUTSIDE, Stage};
use crate::machine::Ending;
use crate::process::{Process, now};
use crate::scenario::{PROLOGUE, spread};

impl World {
    /// Lets clients write whom nobody judges, and then puts back every member's disk from before.
    pub(super) fn roll_back(&mut self, random: &mut StdRng) -> anyhow::Result<()> {
        self.step_until(PROLOGUE / 3)?;
        let copies = self.copy_disks();
        let stage = Stage {
            log: Log::default(),
            ..self.stage()
        };
        self.clients.spawn(clients::run(stage, random.random()));
        self.wait(random, 100..1600)?;
        self.clients = Process::new("clients", random.random());
        // None of their writes is still on its way after this.
        self.step_until(PROLOGUE)?;
        self.put_back(copies, random);
        Ok(())
    }

    /// Loses one write that no cache holds, before the cache that relayed it can hear of it otherwise.
    pub(super) fn lose_a_write_outside(&mut self, random: &mut StdRng) -> anyhow::Result<()> {
        self.step_until(PROLOGUE - Duration::from_millis(random.random_range(0..2000)))?;
        let copies = self.copy_disks();
        let cache = random.random_range(self.scenario.full_caches());
        self.insist(cache..cache + 1, |channel| async {
            let request = PutRequest {
                key: format!("{OUTSIDE}lost").into(),
                ..PutRequest::default()
            };
            Ok(KvClient::new(channel).put(request).await?)
        })?;
        self.put_back(copies, random);
        self.betrayed = Some((cache, self.machines[cache].starts));
        self.log.lock().betray(Some(cache));
        Ok(())
    }

    fn copy_disks(&self) -> Vec<MemoryDisk> {
        let members = &self.machines[self.scenario.stores.clone()];
        members.iter().map(|it| it.disk.copy()).collect()
    }

    fn put_back(&mut self, copies: Vec<MemoryDisk>, random: &mut StdRng) {
        for (machine, copy) in self.machines.iter_mut().zip(copies) {
            machine.end(Ending::PowerLoss, now() + spread(random, 10..640));
            machine.replace_disk(copy);
        }
        // A cache that sleeps meets a store that has passed its revision again.
        for cache in &mut self.machines[self.scenario.caches.clone()] {
            if random.random() {
                cache.freeze(now() + spread(random, 1600..6400), true);
            }
        }
    }
}
