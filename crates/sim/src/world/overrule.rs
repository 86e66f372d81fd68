//! An operator who overrules a member while the others are only away, and then has to choose.
//!
//! The operator goes by the manual: `tidemark resolve` is run only once a member has paused. So a
//! history that vanishes without a pause has not been given up, and none of its writes may be missing.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use rand::RngExt;
use rand::rngs::StdRng;
use tidemark_consensus::MemoryDisk;
use tidemark_proto::tidemark::v1::operator_client::OperatorClient;
use tidemark_proto::tidemark::v1::order_request::Order;
use tidemark_proto::tidemark::v1::{
    DescribeHistoryRequest, HistoryDescription, OrderRequest, OverruleRequest, ResolveRequest,
};
use tokio::time::timeout;
use tonic::transport::Channel;

use super::{CALL_LIMIT, World};
use crate::check::Count;
use crate::machine::Ending;
use crate::network::{Harm, Host, Impairment};
use crate::process::{now, revision_from_clock};
use crate::scenario::{pick, spread};

/// For how long all members have to answer, and none serve, before the operator overrules again.
const PATIENCE: Duration = Duration::from_secs(10);
/// A member first waits three election timeouts for those that are silent.
const OVERRULE_LIMIT: Duration = Duration::from_secs(5);

/// What the members that have answered say of themselves.
struct Survey(Vec<(Host, HistoryDescription)>);

impl World {
    pub(super) fn overrule(&mut self, random: &mut StdRng) -> anyhow::Result<()> {
        self.wait(random, 3200..6400)?;
        let founder = random.random_range(self.scenario.stores.clone());
        let mut old_disks = vec![self.machines[founder].disk.copy()];
        let until = now() + Duration::from_millis(random.random_range(6000..10_000));
        self.part_from_the_others(founder, until, random);
        self.wait(random, 1600..3200)?;
        self.log.lock().fork();
        while now() < until && !self.overrule_at(founder)? {
            self.wait(random, 100..400)?;
        }
        self.step_until(until)?;
        let own_disk = self.machines[founder].disk.clone();
        old_disks.push(own_disk.copy());
        if random.random_bool(0.3) {
            // Its volume is missing for one start, or the wrong one is mounted.
            let wrong_disk = pick(random, &[MemoryDisk::default(), old_disks[0].copy()]);
            self.restart_on(founder, wrong_disk);
            self.wait(random, 400..6400)?;
            self.restart_on(founder, own_disk);
        }
        self.settle(random)?;
        if random.random() {
            self.wait(random, 400..3200)?;
            self.restart_on(founder, pick(random, &old_disks));
            self.settle(random)?;
        }
        Ok(())
    }

    /// The others go on behind a cut, or are down. Each cache reaches one side or both.
    fn part_from_the_others(&mut self, founder: Host, until: Duration, random: &mut StdRng) {
        let others = Vec::from_iter(self.scenario.stores.clone().filter(|&it| it != founder));
        if random.random_bool(0.3) {
            for &other in &others {
                self.machines[other].end(Ending::PowerLoss, until);
            }
        }
        let mut cuts = vec![(vec![founder], others.clone())];
        for cache in self.scenario.caches.clone() {
            let lost = pick(random, &[vec![founder], others.clone(), Vec::new()]);
            cuts.push((vec![cache], lost));
        }
        let kind = pick(random, &[Harm::Silent, Harm::Resetting]);
        for (one, other) in cuts {
            for (from, to) in [(one.clone(), other.clone()), (other, one)] {
                self.network.impair(Impairment {
                    from,
                    to,
                    kind,
                    until,
                });
            }
        }
    }

    fn restart_on(&mut self, host: Host, disk: MemoryDisk) {
        tracing::info!(host, "OPERATOR: mounts another disk");
        self.log.lock().count(Count::OldDisks);
        self.machines[host].end(Ending::Kill, now());
        self.machines[host].replace_disk(disk);
        // Its own disk is not lost, and the operator does not say so.
        self.machines[host].order = None;
    }

    /// Says whether the member has confirmed it.
    fn overrule_at(&mut self, host: Host) -> anyhow::Result<bool> {
        let revision = revision_from_clock();
        let mut answers = self.ask(vec![host], OVERRULE_LIMIT, move |mut member| async move {
            member.overrule(OverruleRequest { revision }).await
        })?;
        tracing::info!(host, ?answers, "OPERATOR: overrules");
        let is_done = answers.pop().is_some();
        if is_done {
            self.log.lock().count(Count::Overrules);
        }
        Ok(is_done)
    }

    /// Does what the manual says until all members serve one history.
    fn settle(&mut self, random: &mut StdRng) -> anyhow::Result<()> {
        let (mut kept, mut waiting_since) = (None, now());
        let members = Vec::from_iter(self.scenario.stores.clone());
        loop {
            self.step_until(now() + spread(random, 100..1600))?;
            let survey =
                Survey(
                    self.ask(members.clone(), CALL_LIMIT, |mut member| async move {
                        member
                            .describe_history(DescribeHistoryRequest::default())
                            .await
                    })?,
                );
            tracing::debug!("OPERATOR: sees {:?}", survey.0);
            let (is_complete, held) = (survey.0.len() == members.len(), survey.held());
            let all = || survey.0.iter().map(|it| &it.1);
            if is_complete && held.len() == 1 && all().all(|it| it.problem.is_empty()) {
                return Ok(());
            }
            let asking = survey
                .0
                .iter()
                .find(|(_, it)| it.problem.contains("--from-disk"));
            if let Some(&(host, _)) = asking {
                let order = Order::FoundFromDisk.into();
                self.ask(vec![host], CALL_LIMIT, move |mut member| async move {
                    member.give_order(OrderRequest { order }).await
                })?;
            }
            if all().any(|it| it.is_paused) && !held.is_empty() {
                // The choice is made anew if nobody holds that history any more, and now and then on a whim.
                kept.take_if(|it| is_complete && !held.contains(it) || random.random_bool(0.2));
                self.resolve(&survey, *kept.get_or_insert_with(|| pick(random, &held)))?;
                waiting_since = now();
            } else if !is_complete || self.faults.is_some() || all().any(|it| it.problem.is_empty())
            {
                waiting_since = now();
            } else if now() - waiting_since > PATIENCE {
                // Most voters have come over from the discarded history. Only the longest log is taken.
                for &member in &members {
                    if self.overrule_at(member)? {
                        break;
                    }
                }
                (kept, waiting_since) = (None, now());
            }
        }
    }

    /// As `tidemark resolve --keep`, with all other histories discarded.
    fn resolve(&mut self, survey: &Survey, keep: u64) -> anyhow::Result<()> {
        let Some((_, kept)) = survey.best_of(keep) else {
            return Ok(());
        };
        let all = || survey.0.iter().map(|it| &it.1);
        let named = all().flat_map(|it| it.rivals.iter().chain([&it.history]).copied());
        let mut discard = BTreeSet::from_iter(named.filter(|it| ![0, keep].contains(it)));
        if discard.is_empty() {
            // The last member of the history that was to be kept has joined this one, so the ids are swapped.
            discard.extend(&kept.predecessors);
        }
        let issued_by = |history: &u64| match survey.best_of(*history) {
            Some((_, holder)) => holder.revision,
            None if kept.discarded.contains(history) => 0,
            None => revision_from_clock(),
        };
        let Some(issued) = discard.iter().map(issued_by).max() else {
            return Ok(());
        };
        let request = ResolveRequest {
            keep,
            discard: Vec::from_iter(discard),
            round: all().map(|it| it.last_round).max().unwrap_or(0) + 1,
            issued,
        };
        tracing::info!(?request, "OPERATOR: resolves");
        (request.discard.iter()).for_each(|it| self.witness.give_up(*it, 0));
        self.log.lock().count(match kept.predecessors.is_empty() {
            true => Count::DiscardedOverrules,
            false => Count::KeptOverrules,
        });
        let reached = survey.0.iter().map(|it| it.0).collect();
        self.ask(reached, CALL_LIMIT, move |mut member| {
            let request = request.clone();
            async move { member.resolve(request).await }
        })?;
        Ok(())
    }

    /// Calls all of `hosts` at once, and returns the answers of those that have taken the call.
    fn ask<T: Send + 'static, F>(
        &mut self,
        hosts: Vec<Host>,
        limit: Duration,
        call: impl Fn(OperatorClient<Channel>) -> F + Send + 'static,
    ) -> anyhow::Result<Vec<(Host, T)>>
    where
        F: Future<Output = tonic::Result<tonic::Response<T>>> + Send,
    {
        let dial = self.dialer();
        self.command(async move {
            let calls = Vec::from_iter(hosts.into_iter().map(|host| {
                let calling = timeout(limit, call(OperatorClient::new(dial(host))));
                async move { Some((host, calling.await.ok()?.ok()?.into_inner())) }
            }));
            join_all(calls).await.into_iter().flatten().collect()
        })
    }
}

impl Survey {
    /// The histories of which a member has data.
    fn held(&self) -> Vec<u64> {
        let holders = self.0.iter().filter(|it| it.1.logged > 0);
        Vec::from_iter(BTreeSet::from_iter(holders.map(|it| it.1.history)))
    }

    /// The member that has applied most of `history`.
    fn best_of(&self, history: u64) -> Option<&(Host, HistoryDescription)> {
        let holders = (self.0.iter()).filter(|it| it.1.history == history && it.1.logged > 0);
        holders.max_by_key(|it| it.1.applied)
    }
}
