//! The file of `--limits`.

use anyhow::{anyhow, ensure};
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use toml::Spanned;

use super::rate::is_request_rate;
use crate::usage::Activity;

/// One `[[limit]]`. A request matches if it matches some name in each list that is given.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
#[command(about = None, long_about = None)]
pub struct Rule {
    /// A user, as `tidemark top` shows it. In any name, a * at the end matches the rest
    #[arg(long = "user", value_name = "NAME")]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub users: Vec<String>,
    /// A group
    #[arg(long = "group", value_name = "NAME")]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub groups: Vec<String>,
    /// A user agent. Clients choose it, so it tells apart only those that mean no harm
    #[arg(long = "user-agent", value_name = "NAME")]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub user_agents: Vec<String>,
    /// Their share while a cache is busy
    #[arg(long)]
    pub priority: Option<Priority>,
    /// The most requests at each cache. 0.1 is one in ten seconds, and 0 refuses all
    #[arg(long, value_name = "RATE")]
    pub requests_per_second: Option<f64>,
    /// The most bytes of requests and answers at each cache, such as 5MB
    #[arg(long, value_name = "SIZE")]
    pub bytes_per_second: Option<ByteSize>,
    /// Give each user these rates, in place of all of them together
    #[arg(long)]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub per_user: bool,
    /// Only show in `tidemark top` what the limit would refuse
    #[arg(long)]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub report_only: bool,
}

/// A share of a busy cache.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
#[allow(missing_docs, reason = "they would only lengthen --help")]
pub enum Priority {
    Low,
    Normal,
    High,
}

impl Priority {
    /// As those of a priority level in Kubernetes.
    pub(crate) fn shares(self) -> u32 {
        let normal = tidemark_net::Priority::DEFAULT_SHARES;
        match self {
            Self::Low => normal / 10,
            Self::Normal => normal,
            Self::High => normal * 10,
        }
    }
}

impl Rule {
    pub(crate) fn matches(&self, user: &str, activity: &Activity) -> bool {
        let is_in = |patterns: &[String], name: &str| {
            patterns.iter().any(|it| match it.strip_suffix('*') {
                Some(start) => name.starts_with(start),
                None => name == it,
            })
        };
        (self.users.is_empty() || is_in(&self.users, user))
            && (self.user_agents.is_empty() || is_in(&self.user_agents, &activity.user_agent))
            && (self.groups.is_empty() || activity.groups.iter().any(|it| is_in(&self.groups, it)))
    }

    /// Fails if the rule cannot mean what its author meant.
    pub fn check(&self) -> anyhow::Result<()> {
        let names = [&self.users[..], &self.groups, &self.user_agents].concat();
        ensure!(
            !names.is_empty(),
            "a limit must name users, groups or user agents; the user \"*\" is everybody"
        );
        for name in names {
            ensure!(
                !name.strip_suffix('*').unwrap_or(&name).contains('*'),
                "a * may stand only at the end of {name:?}"
            );
        }
        ensure!(
            (self.requests_per_second).is_none_or(is_request_rate),
            "requests-per-second must be 0, or from 0.001 to a billion"
        );
        ensure!(
            (self.bytes_per_second).is_none_or(|it| it >= ByteSize::kb(1)),
            "bytes-per-second must be at least \"1KB\""
        );
        ensure!(
            !self.per_user || self.requests_per_second.is_some() || self.bytes_per_second.is_some(),
            "per-user needs requests-per-second or bytes-per-second"
        );
        ensure!(
            self.priority != Some(Priority::High) || self.users.len() + self.groups.len() > 0,
            "a high priority needs users or groups, since anybody can send any user agent"
        );
        Ok(())
    }
}

/// The rules of a file, each with its line. An error names the line too.
pub fn parse_limits(text: &str) -> anyhow::Result<Vec<(usize, Rule)>> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct File {
        #[serde(default)]
        limit: Vec<Spanned<Rule>>,
    }
    let line_at = |offset| 1 + text.bytes().take(offset).filter(|&it| it == b'\n').count();
    let file: File = toml::from_str(text).map_err(|error| {
        let line = line_at(error.span().map_or(0, |span| span.start));
        anyhow!("line {line}: {}", error.message().trim_end())
    })?;
    let checked = file.limit.into_iter().map(|rule| {
        let (line, rule) = (line_at(rule.span().start), rule.into_inner());
        rule.check().map_err(|why| anyhow!("line {line}: {why}"))?;
        Ok((line, rule))
    });
    checked.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bad_file_is_refused_with_its_line() {
        for (rest, expected) in [
            ("user = ['a']", "line 5: unknown field `user`"),
            ("users = 'a'", "line 5: invalid type"),
            ("users = ['a'", "line 5: "),
            ("[[limits]]", "line 5: unknown field `limits`"),
            ("priority = 'top'", "line 5: unknown variant `top`"),
            ("\nbytes-per-second = '5 parsecs'", "line 6: invalid value"),
            ("requests-per-second = 1", "line 4: a limit must name"),
            ("users = ['*a']", "line 4: a * may stand only"),
            ("users = ['a']\nrequests-per-second = -1", "line 4: req"),
            ("users = ['a']\nrequests-per-second = nan", "line 4: req"),
            ("users = ['a']\nbytes-per-second = 5", "line 4: bytes"),
            ("users = ['a']\nper-user = true", "line 4: per-user"),
            ("user-agents = ['a']\npriority = 'high'", "line 4: a high"),
        ] {
            let text = format!("[[limit]]\nusers = ['fine']\n\n[[limit]]\n{rest}");
            let error = parse_limits(&text).unwrap_err().to_string();
            assert!(error.starts_with(expected), "{rest}: {error}");
        }
    }

    #[test]
    fn a_request_must_match_every_list_that_is_given() {
        let text = "[[limit]]\ngroups = ['a', 'b']\nuser-agents = ['scan/*']";
        let rule = &parse_limits(text).unwrap()[0].1;
        let matches = |group: &str, user_agent: &str| {
            let activity = Activity {
                groups: vec!["all".into(), group.into()],
                user_agent: user_agent.into(),
                ..Activity::default()
            };
            rule.matches("ann", &activity)
        };
        assert!(matches("b", "scan/1.0"));
        assert!(!matches("bb", "scan/1.0"));
        assert!(!matches("b", "kubelet"));
    }
}
