//! How a member with an empty disk learns who it is.

use futures::future::join_all;
use tonic::Status;

use crate::node::Shared;
use crate::wire::{DescribeRequest, Description, Identity, Membership, Report};
use crate::{Config, MemberId, Order, Phase};

const NOT_FOUNDED: &str = "the data directory is empty, and no other member in --members has data; \
    if this store has run before, mount its volume or list all its members; if it is new, run \
    `tidemark found --endpoints URL` once";

/// Asks the members on the command line until one knows the cluster, or all agree to found it
/// and one of them has the order to.
pub async fn discover(shared: &Shared) -> Identity {
    let config = &shared.config;
    // It may just have dropped a first identity. With those members, an order would pass for carried out.
    (shared.status).send_if_modified(|it| !std::mem::take(&mut it.members).is_empty());
    if config.members.len() > 1 {
        shared.set_phase(Phase::Waiting(
            "the data directory is empty; asking the other members".to_owned(),
        ));
    }
    loop {
        let others = config
            .members
            .iter()
            .filter(|(name, _)| **name != config.name);
        let answers =
            join_all(others.map(async |(name, url)| (name.as_str(), describe(shared, url).await)))
                .await;
        match decide(shared, &answers) {
            Ok(identity) => {
                shared.set_phase(Phase::Loading);
                return identity;
            }
            Err(reason) => shared.set_phase(Phase::Waiting(reason)),
        }
        tokio::time::sleep(config.tick()).await;
    }
}

pub async fn describe(shared: &Shared, url: &str) -> Result<Description, Status> {
    let call = async { shared.dial(url)?.describe(DescribeRequest {}).await };
    match tokio::time::timeout(shared.config.silence_limit(), call).await {
        Ok(answer) => answer.map(tonic::Response::into_inner),
        Err(_) => Err(Status::deadline_exceeded("no answer")),
    }
}

fn decide(
    shared: &Shared,
    answers: &[(&str, Result<Description, Status>)],
) -> Result<Identity, String> {
    let config = &shared.config;
    let descriptions = answers.iter().filter_map(|(name, answer)| {
        let description = answer.as_ref().ok()?;
        let membership = description
            .membership
            .as_ref()
            .filter(|it| it.history != 0)?;
        let has_leader = description.report.as_ref().is_some_and(|it| it.has_leader);
        let disputes = description
            .report
            .as_ref()
            .and_then(|it| it.disputes.as_ref());
        Some(Account {
            is_discarded: disputes.is_some_and(|it| it.is_discarded(membership.history)),
            name,
            membership,
            has_leader,
        })
    });
    let membership = match choose(config, descriptions.collect())? {
        Some(membership) => membership.clone(),
        None => {
            answers
                .iter()
                .try_for_each(|(name, answer)| check_founder(config, name, answer))?;
            let mut others = answers.iter().flat_map(|(_, answer)| answer);
            if !shared.has_order(Order::Found) && !others.any(|it| it.may_found) {
                return Err(NOT_FOUNDED.to_owned());
            }
            Membership::founding(&config.members)
        }
    };
    let url = &config.members[&config.name];
    let named = membership
        .members
        .iter()
        .find(|member| member.name == config.name);
    let member = named.or_else(|| membership.member_at(&config.name, url));
    let member = member.ok_or_else(|| {
        format!(
            "the cluster has no member {} at {url}; add it first",
            config.name
        )
    })?;
    let descriptions = answers.iter().flat_map(|(_, answer)| answer);
    let reports = Vec::from_iter(descriptions.filter_map(|it| it.report.as_ref()));
    if is_awaited(member.id, &membership, &reports) && !shared.has_order(Order::DiskLost) {
        return Err(format!(
            "the data directory is empty, and no majority runs without this member; mount its volume, \
             or if its disk is gone for good, run `tidemark member disk-lost --endpoints {url}`"
        ));
    }
    Ok(Identity {
        id: member.id,
        name: config.name.clone(),
        is_known_lone: membership.history == 0 && config.founds_lone_store(),
        membership: Some(membership),
        ..Identity::default()
    })
}

/// Whether the others may need a report from the empty member `id` to recover. Its missing disk may hold
/// an overrule that has ended their history, which that report would let them serve again.
fn is_awaited(id: MemberId, membership: &Membership, reports: &[&Report]) -> bool {
    let is_ours = |report: &&&Report| {
        (report.membership.as_ref()).is_some_and(|its| its.is_compatible(membership))
    };
    let ours = || reports.iter().filter(is_ours);
    let is_running =
        |voter: &MemberId| *voter != id && ours().any(|it| it.id == *voter && it.trusted);
    let needs_it = |its: &Membership| {
        its.voters().any(|voter| voter == id)
            && its.voters().filter(is_running).count() < its.majority()
    };
    let proposed = ours().flat_map(|report| &report.proposed);
    let mut later = proposed.filter(|it| it.index > membership.index);
    membership.history != 0 && (needs_it(membership) || later.any(needs_it))
}

/// What one member says of its cluster.
struct Account<'a> {
    name: &'a str,
    membership: &'a Membership,
    is_discarded: bool,
    has_leader: bool,
}

/// The membership to join, if anybody knows one.
fn choose<'a>(
    config: &Config,
    accounts: Vec<Account<'a>>,
) -> Result<Option<&'a Membership>, String> {
    // Nothing orders unrelated histories, such as those from before and after a restore.
    let is_agreed = |account: &&Account| {
        let related = accounts
            .iter()
            .filter(|it| it.membership.is_related(account.membership));
        related.count() >= accounts.len().min(config.members.len() / 2 + 1)
    };
    let agreed = || accounts.iter().filter(is_agreed);
    // A history that is being served outranks an overrule that nobody has joined.
    match agreed().max_by_key(|it| (!it.is_discarded, it.has_leader, it.membership.recency())) {
        Some(best) => Ok(agreed()
            .map(|it| it.membership)
            .filter(|it| {
                it.history == best.membership.history && !it.has_forked_from(best.membership)
            })
            .max_by_key(|it| it.index)),
        None if accounts.is_empty() => Ok(None),
        None => {
            let describe = |it: &Account| format!("{} keeps {:x}", it.name, it.membership.history);
            Err(format!(
                "the data directory is empty, and the other members keep different histories ({}); \
                 empty the directory of each that keeps the wrong one",
                Vec::from_iter(accounts.iter().map(describe)).join(", ")
            ))
        }
    }
}

fn check_founder(
    config: &Config,
    name: &str,
    answer: &Result<Description, Status>,
) -> Result<(), String> {
    let problem = match answer {
        Err(error) => error.message().to_owned(),
        Ok(description) if description.name != name => {
            format!("its URL leads to {}", description.name)
        }
        Ok(description) if !description.founders.iter().eq(config.members.keys()) => {
            format!(
                "it lists other members: {}",
                description.founders.join(", ")
            )
        }
        Ok(_) => return Ok(()),
    };
    Err(format!(
        "waiting for {name} ({problem}): the data directory is empty, and first boot needs every member"
    ))
}
