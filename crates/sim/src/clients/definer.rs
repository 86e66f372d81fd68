//! An operator who changes the collections while the faults go on, as `tidemark collections apply` does.

use std::collections::BTreeMap;

use rand::RngExt;
use tidemark_kube::Catalog;
use tidemark_mirror::{ReadKeys, Stored};
use tidemark_proto::etcdserverpb::compare::TargetUnion;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::{RangeRequest, RangeResponse, TxnRequest};
use tonic::transport::Channel;

use super::writer::Draft;
use super::{Actor, Setback, patiently};
use crate::check::{Count, Definitions, Object, Operation};

const PREFIX: &str = "/registry/";
const NEXT_NODE: &str = r#"
[[collection]]
plural = "pods"
owner = "spec.nodeName"
paths = { "spec.nodeName" = "spec.nextNode" }
"#;
const MOVED_CONFIG_MAPS: &str = r#"
[[collection]]
plural = "configmaps"
prefix = "elsewhere"
"#;
const TASKS: &str = r#"
[[collection]]
group = "example.com"
version = "v1"
kind = "Task"
plural = "tasks"
"#;

struct Store(KvClient<Channel>);

impl ReadKeys for Store {
    async fn range(&self, request: RangeRequest) -> tonic::Result<RangeResponse> {
        Ok(self.0.clone().range(request).await?.into_inner())
    }
}

impl Actor {
    /// Changes one thing at a time, so that changes are also undone.
    pub(super) async fn define(mut self) {
        let mut wanted = Definitions::default();
        while !self.log.faults_have_ended() {
            *match self.random.random_range(0..4) {
                0 => &mut wanted.has_moved_config_maps,
                1 => &mut wanted.has_tasks,
                _ => &mut wanted.reads_next_node,
            } ^= true;
            self.choose_server(self.scenario.stores.clone());
            match self.apply(wanted).await {
                Ok(()) => self.log.count(Count::Redefinitions),
                Err(setback) => self.suffer(&setback).await,
            }
            self.rest(200..6400).await;
        }
        self.log.succeed(self.log.start());
    }

    async fn apply(&mut self, wanted: Definitions) -> Result<(), Setback> {
        let mut store = Store(self.kv_client());
        let stored = patiently(async { Ok(Stored::read(&store, PREFIX, PREFIX).await?) }).await?;
        let record = stored.record().transpose().expect("only this writes it");
        let record = (record.unwrap_or_default()).changed_to(&catalog(wanted), PREFIX);
        let draft = draft(stored.replace(&record), wanted);
        self.send(&mut store.0, draft, &mut BTreeMap::new()).await
    }
}

fn catalog(definitions: Definitions) -> Catalog {
    let parts = [
        (definitions.reads_next_node, NEXT_NODE),
        (definitions.has_moved_config_maps, MOVED_CONFIG_MAPS),
        (definitions.has_tasks, TASKS),
    ];
    let file: String = parts.iter().filter(|it| it.0).map(|it| it.1).collect();
    Catalog::new(PREFIX, &file).expect("the file is valid")
}

/// Tells the checker what the command's transaction does.
fn draft(txn: TxnRequest, definitions: Definitions) -> Draft {
    let text = |key: &[u8]| String::from_utf8_lossy(key).into_owned();
    let mut draft = Draft::default();
    let Some(TargetUnion::ModRevision(read_at)) = txn.compare[0].target_union else {
        panic!("the record is replaced only if it is unchanged");
    };
    draft.write.guard = Some((text(&txn.compare[0].key), read_at));
    for operation in &txn.success {
        if let Some(Request::RequestPut(put)) = &operation.request {
            let value = Object::new(&put.value, 0, 0, false);
            (draft.write.operations).push(Operation::Put(text(&put.key), value));
        }
    }
    (draft.write.operations).push(Operation::Define(definitions));
    draft.requests = txn.success;
    draft
}
