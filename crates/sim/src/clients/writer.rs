//! Clients that change the store.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use tidemark_proto::etcdserverpb::compare::{CompareTarget, TargetUnion};
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::{
    CompactionRequest, Compare, DeleteRangeRequest, RangeRequest, RequestOp, TxnRequest,
};
use tokio::time::sleep;

use super::lease::LEASE;
use super::{APPS, Actor, CONFIG_MAPS, NODES, OUTSIDE, PODS, Setback, Stage, patiently};
use crate::check::{Count, Flaw, Ledger, Object, Operation, Protocol, Query, Revision, Write};
use crate::ledger::{self, LEDGER, put};
use crate::network::url;
use crate::process::now;
use crate::scenario::{Emphasis, pick};
use crate::servers::ETCD_PORT;

/// For the last part of each such period nothing that is cached changes.
const QUIET_PERIOD_MS: u128 = 3700;
const QUIET_MS: u128 = 700;
/// The only pods that get bad values, so that one transaction can heal them all.
const FRAIL_PODS: [&str; 3] = ["ns0/o0", "ns0/o1", "ns1/o0"];
const REFUSED_VALUES: [&str; 3] = [
    r#"{"spec":{},}"#,
    r#"{"metadata":{"name":"else"},"spec":{}}"#,
    r#"{"spec":{"nodeName":[]}}"#,
];
/// No cache parses JSON that nests so deep.
const TOO_DEEP: usize = 1001;
/// Long values share one text for this long.
const COMMON_TEXT_SECONDS: u64 = 4;

/// A transaction, as the checker and as the store are told it.
#[derive(Default)]
pub(super) struct Draft {
    pub write: Write,
    pub requests: Vec<RequestOp>,
}

impl Actor {
    pub(super) async fn write(mut self) {
        // For guards, which then hold unless another writer came between.
        let mut last_written = BTreeMap::new();
        loop {
            let through_cache = self.random.random_bool(0.2);
            self.choose_server(match through_cache {
                true => self.scenario.full_caches(),
                false => self.scenario.stores.clone(),
            });
            let mut client = KvClient::new(self.channel(None));
            while self.random.random_bool(0.98) {
                if self.scenario.emphasis == Emphasis::BadValues && self.random.random_bool(0.1) {
                    self.offer_damage(&mut client).await;
                }
                let draft = self.draft(&last_written);
                if let Err(setback) = self.send(&mut client, draft, &mut last_written).await {
                    self.log.count(Count::UnansweredWrites);
                    self.suffer(&setback).await;
                    break;
                }
                sleep(
                    self.scenario
                        .write_pause
                        .mul_f64(self.random.random::<f64>().powi(2)),
                )
                .await;
            }
        }
    }

    pub(super) async fn send(
        &mut self,
        client: &mut KvClient<tonic::transport::Channel>,
        Draft {
            write,
            mut requests,
        }: Draft,
        last_written: &mut BTreeMap<String, Revision>,
    ) -> Result<(), Setback> {
        let start = self.log.start();
        let number = self.log.write(start, write.clone());
        let entry = put(&format!("{LEDGER}{number}"), Vec::new(), 0);
        requests.push(entry.clone());
        let compare = write.guard.into_iter().map(|(key, revision)| Compare {
            target: CompareTarget::Mod.into(),
            key: key.into(),
            target_union: Some(TargetUnion::ModRevision(revision)),
            ..Compare::default()
        });
        let request = TxnRequest {
            compare: compare.collect(),
            success: requests,
            failure: vec![entry],
        };
        let response = patiently(async { Ok(client.txn(request).await?.into_inner()) }).await?;
        let revision = response.header.unwrap_or_default().revision;
        self.log
            .acknowledge(start, number, revision, response.succeeded);
        self.log.count(Count::AcknowledgedWrites);
        for operation in write.operations {
            if let Operation::Put(key, _) = operation {
                last_written.insert(key, revision);
            }
        }
        Ok(())
    }

    /// The checker is not told of this write, so it finds a revision too many if the store takes it.
    async fn offer_damage(&mut self, client: &mut KvClient<tonic::transport::Channel>) {
        let key = self.key(PODS);
        let value = pick(&mut self.random, &REFUSED_VALUES);
        let request = TxnRequest {
            success: vec![put(&key, value.into(), 0)],
            ..TxnRequest::default()
        };
        _ = patiently(async { Ok(client.txn(request).await.ok()) }).await;
    }

    fn draft(&mut self, last_written: &BTreeMap<String, Revision>) -> Draft {
        let mut draft = Draft::default();
        if self.scenario.emphasis == Emphasis::BadValues && self.random.random_bool(0.25) {
            self.spoil_or_heal(&mut draft);
            return draft;
        }
        let is_quiet = now().as_millis() % QUIET_PERIOD_MS >= QUIET_PERIOD_MS - QUIET_MS;
        let (prefix, keys) = match self.random.random_range(0..100) {
            _ if is_quiet => (OUTSIDE, 1),
            0..15 => (OUTSIDE, 1),
            15..17 => (CONFIG_MAPS, 1),
            17..18 => {
                draft.delete(Query::prefix(
                    Protocol::Etcd,
                    &format!("{PODS}{}/o1", self.namespace()),
                ));
                return draft;
            }
            18..21 => (PODS, self.scenario.pods.min(100)),
            21..40 => (PODS, self.random.random_range(2..6)),
            _ => (PODS, 1),
        };
        let is_leased = self.scenario.has_lease && self.random.random_bool(0.15);
        let mut taken = BTreeSet::new();
        for _ in 0..keys {
            let key = self.key(prefix);
            if !taken.insert(key.clone()) {
                continue;
            }
            if self.random.random_bool(0.2) {
                draft.delete(Query::key(Protocol::Etcd, &key));
            } else {
                self.add_put(&mut draft, key, is_leased, None);
            }
        }
        if self.random.random_bool(0.15) {
            let key = self.key(prefix);
            draft.write.guard = Some((key.clone(), last_written.get(&key).copied().unwrap_or(0)));
        }
        draft
    }

    fn spoil_or_heal(&mut self, draft: &mut Draft) {
        if self.log.faults_have_ended() || self.random.random_bool(0.2) {
            for pod in FRAIL_PODS {
                self.add_put(draft, format!("{PODS}{pod}"), false, None);
            }
        } else {
            let key = format!("{PODS}{}", pick(&mut self.random, &FRAIL_PODS));
            let flaw = pick(
                &mut self.random,
                &[Flaw::Damaged, Flaw::Damaged, Flaw::OtherVersion],
            );
            self.add_put(draft, key, false, Some(flaw));
        }
    }

    fn add_put(&mut self, draft: &mut Draft, key: String, is_leased: bool, flaw: Option<Flaw>) {
        let (node, app) = (
            self.random.random_range(0..NODES),
            self.random.random_range(0..APPS),
        );
        let is_large = self.random.random_bool(self.scenario.large_objects);
        let mut path = key.rsplit('/');
        let mut object = json!({
            "apiVersion": "v1",
            "kind": if key.starts_with(PODS) { "Pod" } else { "ConfigMap" },
            "metadata": {"name": path.next(), "namespace": path.next(), "labels": {"app": format!("a{app}")}},
            "spec": {"nodeName": format!("n{node}")},
            "stamp": self.random.random::<u32>(),
            "padding": "x".repeat(if is_large { 40_000 } else { 0 }),
        });
        if self.scenario.emphasis == Emphasis::Edges {
            // So a shard holds what a label selects, and objects move between shards.
            object["metadata"]["uid"] = format!("a{app}").into();
        }
        if self.scenario.emphasis == Emphasis::Definitions {
            object["spec"]["nextNode"] = format!("n{}", (node + 1) % NODES).into();
        }
        if self.scenario.emphasis == Emphasis::BadValues {
            // Long enough to be packed, so that it travels with an outline.
            object["notes"] = format!("{:x} and so on; ", self.random.random::<u128>())
                .repeat(25)
                .into();
        }
        if self.scenario.has_long_values {
            let mut common = StdRng::seed_from_u64(now().as_secs() / COMMON_TEXT_SECONDS);
            let text = Alphanumeric.sample_string(&mut common, 1000);
            // Only a value that repeats itself is packed.
            let repeated = if text.starts_with(char::is_uppercase) {
                0
            } else {
                200
            };
            object["notes"] = [&text, &text[..repeated]].concat().into();
        }
        if flaw.is_some() {
            // With a uid a kube-apiserver may have written it, so the store takes it.
            object["metadata"]["uid"] = format!("a{app}").into();
        }
        if flaw == Some(Flaw::OtherVersion) {
            object["apiVersion"] = "v2".into();
        }
        object.sort_all_objects();
        let mut value = object.to_string().into_bytes();
        let held = tidemark_history::Value::from(&value[..]);
        held.pack();
        if held.held_len() < value.len() {
            self.log.count(Count::PackedValues);
        }
        if flaw == Some(Flaw::Damaged) {
            let nest = "[".repeat(TOO_DEEP) + &"]".repeat(TOO_DEEP);
            value.pop();
            value.extend(format!(r#","x":{nest}}}"#).bytes());
        }
        draft.write.operations.push(Operation::Put(
            key.clone(),
            Object {
                flaw,
                ..Object::new(&value, node, app, is_leased)
            },
        ));
        draft
            .requests
            .push(put(&key, value, if is_leased { LEASE } else { 0 }));
    }

    /// Compacts at or just behind the newest revision, over and over.
    pub(super) async fn compact(mut self) {
        loop {
            self.rest(100..1600).await;
            self.choose_server(self.scenario.stores.clone());
            let start = self.log.start();
            let request = CompactionRequest {
                revision: self.recent_revision(),
                physical: false,
            };
            let mut client = KvClient::new(self.channel(None));
            match patiently(async { Ok(client.compact(request).await?) }).await {
                Ok(_) | Err(Setback::TooOld) => self.log.succeed(start),
                Err(setback) => self.suffer(&setback).await,
            }
        }
    }
}

impl Draft {
    fn delete(&mut self, Query { start, end, .. }: Query) {
        let request = DeleteRangeRequest {
            key: start.clone().into(),
            range_end: end.clone().into(),
            prev_kv: false,
        };
        self.requests.push(RequestOp {
            request: Some(Request::RequestDeleteRange(request)),
        });
        self.write.operations.push(Operation::Delete { start, end });
    }
}

/// Asks the store which writes it has.
pub async fn read_ledger(
    Stage {
        scenario, network, ..
    }: Stage,
) -> Ledger {
    let Query { start, end, .. } = Query::prefix(Protocol::Etcd, LEDGER);
    let request = RangeRequest {
        key: start.into(),
        range_end: end.into(),
        ..RangeRequest::default()
    };
    let mut members = scenario.stores.clone().cycle();
    let response = loop {
        let member = url(members.next().expect("there is a member"), ETCD_PORT);
        let mut client = KvClient::new(network.channel(scenario.client_host(), &member, None));
        match patiently(async { Ok(client.range(request.clone()).await?) }).await {
            Ok(response) => break response.into_inner(),
            Err(_) => sleep(Duration::from_millis(100)).await,
        }
    };
    let keys = response.kvs.iter().map(|kv| (&kv.key[..], kv.mod_revision));
    let revision = response.header.unwrap_or_default().revision;
    ledger::among(keys, scenario.first_revision, revision)
}
