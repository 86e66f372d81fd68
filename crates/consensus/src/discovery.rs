//! How a member with an empty disk learns who it is.

use futures::future::join_all;

use crate::node::Shared;
use crate::wire::{DescribeRequest, Description, Identity, Membership};
use crate::{Config, Phase};

/// Asks the members on the command line until one knows the cluster, or all agree to found it.
pub async fn discover(shared: &Shared) -> Identity {
    let config = &shared.config;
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
        match decide(config, &answers) {
            Ok(identity) => {
                shared.set_phase(Phase::Loading);
                return identity;
            }
            Err(reason) => shared.set_phase(Phase::Waiting(reason)),
        }
        tokio::time::sleep(config.tick()).await;
    }
}

pub async fn describe(shared: &Shared, url: &str) -> Result<Description, String> {
    let call = async { shared.dial(url)?.describe(DescribeRequest {}).await };
    match tokio::time::timeout(shared.config.silence_limit(), call).await {
        Ok(Ok(description)) => Ok(description.into_inner()),
        Ok(Err(status)) => Err(status.message().to_owned()),
        Err(_) => Err("no answer".to_owned()),
    }
}

fn decide(
    config: &Config,
    answers: &[(&str, Result<Description, String>)],
) -> Result<Identity, String> {
    let memberships = answers
        .iter()
        .filter_map(|(_, answer)| answer.as_ref().ok()?.membership.as_ref());
    let membership = match memberships
        .filter(|membership| membership.history != 0)
        .max_by_key(|membership| membership.recency())
    {
        Some(membership) => membership.clone(),
        None => {
            answers
                .iter()
                .try_for_each(|(name, answer)| check_founder(config, name, answer))?;
            Membership::founding(&config.members)
        }
    };
    let url = &config.members[&config.name];
    let named = membership
        .members
        .iter()
        .find(|member| member.name == config.name);
    let member = named.or_else(|| {
        membership
            .members
            .iter()
            .find(|member| member.name.is_empty() && member.url == *url)
    });
    let member = member.ok_or_else(|| {
        format!(
            "the cluster has no member {} at {url}; add it first",
            config.name
        )
    })?;
    Ok(Identity {
        id: member.id,
        name: config.name.clone(),
        membership: Some(membership),
        ..Identity::default()
    })
}

fn check_founder(
    config: &Config,
    name: &str,
    answer: &Result<Description, String>,
) -> Result<(), String> {
    let problem = match answer {
        Err(error) => error.clone(),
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
