//! etcd's alarms. The store raises none itself: when it is full, it refuses writes only until there
//! is room. An administrator may raise `CORRUPT`, which makes it read-only as it does etcd.

use tidemark_mvcc::Command;
use tidemark_proto::etcdserverpb::alarm_request::AlarmAction;
use tidemark_proto::etcdserverpb::{AlarmMember, AlarmRequest, AlarmResponse, AlarmType};
use tonic::Status;

use crate::member::Member;

/// Lists the alarm if it is active, or was until this request.
pub(crate) async fn answer(
    member: &Member,
    request: AlarmRequest,
) -> Result<AlarmResponse, Status> {
    member.barrier().await?;
    let mut is_listed = member.published.state().is_read_only;
    match (AlarmAction::try_from(request.action), request.alarm()) {
        (Ok(AlarmAction::Get), AlarmType::None | AlarmType::Corrupt) => {}
        (Ok(AlarmAction::Deactivate), AlarmType::Corrupt) if is_listed => {
            member.make_postponed_skip().await?;
            member.propose(Command::ReadOnly(false)).await??;
        }
        (Ok(AlarmAction::Get | AlarmAction::Deactivate), _) => is_listed = false,
        (Ok(AlarmAction::Activate), AlarmType::Corrupt) => {
            member.propose(Command::ReadOnly(true)).await??;
            is_listed = true;
        }
        _ => {
            return Err(Status::unimplemented(
                "tidemark: only the alarm CORRUPT can be raised",
            ));
        }
    }
    // It holds for the whole cluster, so it names no member.
    let alarm = AlarmMember {
        member_id: 0,
        alarm: AlarmType::Corrupt.into(),
    };
    Ok(AlarmResponse {
        header: None,
        alarms: Vec::from_iter(is_listed.then_some(alarm)),
    })
}
