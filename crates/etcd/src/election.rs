//! The Election service. The leader is whoever is first in a [line](crate::waiting_line).

use futures::StreamExt;
use prost::Message;
use tidemark_history::{KeyRange, Record, Revision};
use tidemark_kv::query::key_value;
use tidemark_proto::etcdserverpb::Compare;
use tidemark_proto::etcdserverpb::compare::{CompareTarget, TargetUnion};
use tidemark_proto::v3electionpb::{
    CampaignRequest, CampaignResponse, LeaderKey, LeaderRequest, LeaderResponse, ProclaimRequest,
    ProclaimResponse, ResignRequest, ResignResponse,
};
use tonic::Status;

use crate::access;
use crate::backend::{Authority, Backend};
use crate::call::Call;
use crate::front::Front;
use crate::grpc::{Reply, ResponseWriter};
use crate::pass_on::{ended, ended_by};
use crate::upstream::Upstream;
use crate::waiting_line::{self, Candidate, Changes};

/// The piece in which an Observe stream leaves.
const CHUNK_BYTES: usize = 4 << 10;

pub async fn campaign<B: Backend>(mut call: Call<B>) -> Reply {
    let request: CampaignRequest = call.request().await?;
    access::require(call.peer.caller.may_write())?;
    let line = waiting_line::authorize(&call, &request.name)?;
    let candidate = Candidate {
        line,
        lease: request.lease,
        value: Some(request.value.clone()),
        memory: waiting_line::admit(&call, request.encoded_len()).await?,
    };
    let name = request.name.clone();
    waiting_line::serve(call, request, candidate, |place| CampaignResponse {
        header: Some(place.header),
        leader: Some(LeaderKey {
            name,
            key: place.key,
            rev: place.created.0,
            lease: place.lease,
        }),
    })
    .await
}

pub async fn proclaim<B: Backend>(mut call: Call<B>) -> Reply {
    let request: ProclaimRequest = call.request().await?;
    let (leader, still_leads) = authorize_leader(&call, &request.leader)?;
    let put = waiting_line::put(leader.key.clone(), request.value.clone(), leader.lease);
    let change = (&leader.key[..], Some(still_leads), put);
    waiting_line::change_key(call, request, change, |header, leads| match leads {
        true => Ok(ProclaimResponse { header }),
        false => Err(Status::unknown("election: not leader")),
    })
    .await
}

pub async fn resign<B: Backend>(mut call: Call<B>) -> Reply {
    let request: ResignRequest = call.request().await?;
    let (leader, still_leads) = authorize_leader(&call, &request.leader)?;
    let delete = waiting_line::delete(leader.key.clone());
    let change = (&leader.key[..], Some(still_leads), delete);
    waiting_line::change_key(call, request, change, |header, _| {
        Ok(ResignResponse { header })
    })
    .await
}

/// Returns the leader that a request names, and the condition that its key is still the same.
fn authorize_leader<B: Backend>(
    call: &Call<B>,
    leader: &Option<LeaderKey>,
) -> Result<(LeaderKey, Compare), Status> {
    access::require(call.peer.caller.may_write())?;
    let leader = leader
        .clone()
        .ok_or_else(|| Status::unknown(r#""leader" field must be provided"#))?;
    let created = TargetUnion::CreateRevision(leader.rev);
    let still_leads = waiting_line::compare(leader.key.clone(), CompareTarget::Create, created);
    Ok((leader, still_leads))
}

pub async fn leader<B: Backend>(mut call: Call<B>) -> Reply {
    let request: LeaderRequest = call.request().await?;
    let line = waiting_line::authorize(&call, &request.name)?;
    let front = call.front.clone();
    let asking = call.ask(call.method.path, request, async |_, _| {
        front.backend.barrier().await?;
        let view = front.view();
        let leader = waiting_line::holder(&view, &line).await;
        let leader = leader.ok_or_else(|| Status::unknown("election: no leader"))?;
        Ok(announcement(&front, &leader, view.revision()))
    });
    let answer = asking.await?;
    call.recheck_secrets(&[line]).await?;
    call.reply(answer).await
}

pub async fn observe<B: Backend>(mut call: Call<B>) -> Reply {
    let request: LeaderRequest = call.request().await?;
    let line = waiting_line::authorize(&call, &request.name)?;
    let memory = waiting_line::admit(&call, request.name.len()).await?;
    let (mut writer, response) = call.begin_response(CHUNK_BYTES);
    tokio::spawn(async move {
        let interruption = call.interruption();
        let sending = async {
            match call.front.authority.clone() {
                Authority::Local(_) => announce_leaders(&call, &line, &mut writer).await,
                Authority::Upstream(upstream) => {
                    relay_leaders(&mut call, &*upstream, request, &mut writer).await
                }
            }
        };
        let outcome = tokio::select! {
            biased;
            status = interruption => Err(status),
            outcome = sending => outcome,
        };
        writer.finish(outcome).await;
        drop(memory);
    });
    Ok(response)
}

/// Sends each leader's value, and each that it proclaims, until the client goes away.
async fn announce_leaders<B: Backend>(
    call: &Call<B>,
    line: &KeyRange,
    writer: &mut ResponseWriter,
) -> Result<(), Status> {
    let front = &*call.front;
    loop {
        front.backend.barrier().await?;
        let view = front.view();
        let (identity, mut revision) = (view.identity, view.revision());
        let holder = waiting_line::holder(&view, line).await;
        drop(view);
        let mut leader = match holder {
            Some(holder) => holder,
            None => {
                // The first candidate leads, even if it has resigned by now.
                let mut candidates = Changes::after(front, identity, revision, line.clone());
                let first = writer.unless_abandoned(candidates.next()).await?;
                let Some(first) = first.filter(|it| !it.is_tombstone()) else {
                    continue;
                };
                revision = first.mod_revision;
                first
            }
        };
        let mut changes = Changes::after(front, identity, revision, KeyRange::key(&leader.key));
        loop {
            call.check_secrets(line)?;
            writer.put(&announcement(front, &leader, revision)).await?;
            writer.flush().await?;
            match writer.unless_abandoned(changes.next()).await? {
                Some(record) if !record.is_tombstone() => {
                    (revision, leader) = (record.mod_revision, record)
                }
                _ => break,
            }
        }
    }
}

async fn relay_leaders<B: Backend>(
    call: &mut Call<B>,
    upstream: &dyn Upstream,
    request: LeaderRequest,
    writer: &mut ResponseWriter,
) -> Result<(), Status> {
    let _descriptor = call.descriptor()?;
    let opening = call.subscribe_upstream(upstream, request);
    let (mut leaders, _channel) = writer.unless_abandoned(opening).await??;
    loop {
        let next = writer.unless_abandoned(leaders.next()).await?;
        let leader: LeaderResponse = next.ok_or_else(ended)?.map_err(ended_by)?;
        writer.put(&leader).await?;
        writer.flush().await?;
    }
}

fn announcement<B: Backend, N>(
    front: &Front<B>,
    leader: &Record<N>,
    revision: Revision,
) -> LeaderResponse {
    LeaderResponse {
        header: front.header(front.view().identity, revision),
        kv: Some(key_value(leader)),
    }
}
