//! `tidemark resolve`: shows the histories of a store, and chooses one.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Write, stdout};
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use futures::future::join_all;
use tidemark_proto::tidemark::v1::operator_client::OperatorClient;
use tidemark_proto::tidemark::v1::{DescribeHistoryRequest, HistoryDescription, ResolveRequest};
use tidemark_store::revision_from_clock;
use tokio::time::{Instant, sleep, timeout};
use tonic::Code;
use tonic::transport::Channel;

use crate::config::REQUEST;
use crate::endpoints::{ANSWER_TIMEOUT, Cluster, Endpoints, explain};
use crate::status::print;

/// How long the command watches the members change over. They go on without it.
const TIME_TO_SETTLE: Duration = Duration::from_secs(10);
const POLL_PAUSE: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Options {
    /// The history that goes on. Without this, the command only shows what each holds
    #[arg(long, value_name = "ID", value_parser = parse_history, requires = "discard", help_heading = REQUEST)]
    keep: Option<u64>,
    /// The histories whose writes are given up. Their members move their data to aside-* and join the kept one
    #[arg(long, value_name = "ID,..", value_delimiter = ',', value_parser = parse_history, requires = "keep", help_heading = REQUEST)]
    discard: Vec<u64>,
    /// How many of the keys that were put last to show of each history, up to 1,000
    #[arg(long, value_name = "N", default_value_t = 5, value_parser = clap::value_parser!(u32).range(..=1_000), help_heading = REQUEST)]
    latest_keys: u32,
    #[command(flatten)]
    cluster: Endpoints,
}

pub fn parse_history(text: &str) -> anyhow::Result<u64> {
    let id = u64::from_str_radix(text, 16).ok().filter(|id| *id != 0);
    id.context("a history's id is up to 16 hexadecimal digits, as `tidemark resolve` shows it")
}

/// A member that has answered.
pub struct Holder {
    url: String,
    pub client: OperatorClient<Channel>,
    pub said: HistoryDescription,
}

impl Holder {
    async fn ask(cluster: &Cluster, url: &str, latest_keys: u32) -> anyhow::Result<Self> {
        let mut client = OperatorClient::new(cluster.security.dialer().channel(url)?)
            .max_decoding_message_size(usize::MAX);
        let asking = client.describe_history(DescribeHistoryRequest { latest_keys });
        let answer = timeout(ANSWER_TIMEOUT, asking).await;
        let said = (answer.ok().context("no answer")?).map_err(|status| match status.code() {
            Code::Unimplemented => {
                anyhow!("it is a cache, or a member of a release before 0.7.0")
            }
            _ => explain(status),
        })?;
        ensure!(
            said.get_ref().logged_term.is_some(),
            "it runs a release before 0.7.0"
        );
        Ok(Self {
            url: url.to_owned(),
            client,
            said: said.into_inner(),
        })
    }

    /// The history of the first boot or restore from which this member's descends.
    fn root(&self) -> u64 {
        *self.said.predecessors.first().unwrap_or(&self.said.history)
    }

    async fn tell(&self, request: &ResolveRequest) -> anyhow::Result<()> {
        let mut client = self.client.clone();
        let answer = timeout(ANSWER_TIMEOUT, client.resolve(request.clone())).await;
        answer.ok().context("no answer")?.map_err(explain)?;
        Ok(())
    }

    fn row(&self) -> [String; 7] {
        let said = &self.said;
        let state = match &said.problem {
            _ if said.is_paused => "paused",
            problem if problem.is_empty() => "serving",
            problem => problem,
        };
        [
            format!("{:x}", said.history),
            said.name.clone(),
            self.url.clone(),
            said.revision.to_string(),
            said.keys.to_string(),
            said.logged.saturating_sub(said.applied).to_string(),
            state.to_owned(),
        ]
    }
}

/// What the endpoints say, and every member that any of them lists.
pub struct Survey {
    holders: Vec<Holder>,
    /// By URL.
    failures: BTreeMap<String, anyhow::Error>,
}

impl Survey {
    pub async fn of(cluster: &Cluster, latest_keys: u32) -> anyhow::Result<Self> {
        let (mut holders, mut failures) = (Vec::<Holder>::new(), BTreeMap::new());
        let (mut asked, mut urls) = (BTreeSet::new(), cluster.endpoints.clone());
        while !urls.is_empty() {
            asked.extend(urls.clone());
            let asking = urls
                .iter()
                .map(|url| Holder::ask(cluster, url, latest_keys));
            for (answer, url) in join_all(asking).await.into_iter().zip(&urls) {
                let who = |it: &Holder| (it.said.history, it.said.name.clone());
                match answer {
                    Ok(holder) if holders.iter().any(|it| who(it) == who(&holder)) => {}
                    Ok(holder) => holders.push(holder),
                    Err(error) => drop(failures.insert(url.clone(), error)),
                }
            }
            let listed = holders.iter().flat_map(|it| it.said.member_urls.clone());
            urls = Vec::from_iter(&BTreeSet::from_iter(listed) - &asked);
        }
        if holders.is_empty() {
            let (url, error) = failures.pop_first().expect("there is an endpoint");
            return Err(error.context(format!("cannot use {url}")));
        }
        Ok(Self { holders, failures })
    }

    fn holders_of(&self, history: u64) -> impl Iterator<Item = &Holder> + Clone {
        (self.holders.iter()).filter(move |it| it.said.history == history && it.said.logged > 0)
    }

    /// The member that holds most of `history`. A majority has synced more than a stalled one.
    pub fn best_of(&self, history: u64) -> anyhow::Result<&Holder> {
        let best = self.holders_of(history).max_by_key(|Holder { said, .. }| {
            (
                !said.is_stalled,
                said.logged_term,
                said.logged,
                said.applied,
            )
        });
        best.with_context(|| {
            format!(
                "no member that answered holds data of history {history:x}; `tidemark resolve` \
                 shows the histories, and --endpoints can name more members"
            )
        })
    }

    /// Every history that a member keeps or pauses for.
    fn histories(&self) -> BTreeSet<u64> {
        let said = self.holders.iter().map(|it| &it.said);
        let named = said.flat_map(|it| it.rivals.iter().chain([&it.history]));
        named.copied().filter(|history| *history != 0).collect()
    }

    /// The highest revision that clients may have from the histories in `discard`.
    fn issued_by(&self, discard: &[u64], keep: u64) -> anyhow::Result<i64> {
        let kept = &self.best_of(keep)?.said;
        let mut highest = 0;
        for history in discard {
            highest = highest.max(match self.best_of(*history) {
                Ok(holder) => holder.said.revision,
                // The earlier choice has gone past it. An overrule is not enough, since the history
                // that it ended may have been kept afterwards, and skipped past it.
                Err(_) if kept.discarded.contains(history) => 0,
                Err(_) => revision_from_clock()?.0,
            });
        }
        Ok(highest)
    }

    fn print_members(&self) -> std::io::Result<()> {
        let mut rows = Vec::from_iter(self.holders.iter().map(Holder::row));
        rows.sort();
        let titles = [
            "HISTORY",
            "MEMBER",
            "URL",
            "REVISION",
            "KEYS",
            "UNAPPLIED",
            "STATE",
        ];
        print(titles, &rows)?;
        for (url, error) in &self.failures {
            writeln!(stdout(), "not reached: {url}: {}", error.root_cause())?;
        }
        Ok(())
    }

    fn print_histories(&self) -> std::io::Result<()> {
        let histories = self.histories();
        for history in &histories {
            let Ok(Holder { said, .. }) = self.best_of(*history) else {
                writeln!(
                    stdout(),
                    "\nHistory {history:x}: no member with its data has answered."
                )?;
                continue;
            };
            let origin = match &said.predecessors[..] {
                [] => "began with a first boot or a restore".to_owned(),
                ended => format!("began with an overrule, and has ended {}", list(ended)),
            };
            writeln!(stdout(), "\nHistory {history:x} {origin}. Its latest puts:")?;
            for put in &said.latest_keys {
                writeln!(
                    stdout(),
                    "  {}  {}",
                    put.mod_revision,
                    put.key.escape_ascii()
                )?;
            }
            let others = Vec::from_iter(histories.iter().copied().filter(|it| it != history));
            if !others.is_empty() {
                writeln!(
                    stdout(),
                    "To copy it, run `tidemark backup --history {history:x} FILE`. To keep it, add: \
                     --keep {history:x} --discard {}",
                    list(&others)
                )?;
            }
        }
        Ok(())
    }

    /// Refuses a choice that would leave no data, or that spans two clusters. Otherwise it forgets the
    /// members that have no part in it.
    fn narrow_to(&mut self, keep: u64, discard: &[u64]) -> anyhow::Result<()> {
        ensure!(
            !discard.contains(&keep),
            "history {keep:x} cannot be both kept and discarded"
        );
        let root = self.best_of(keep)?.root();
        let is_stranger = |it: &&Holder| it.root() != root && discard.contains(&it.said.history);
        if let Some(Holder { url, said, .. }) = self.holders.iter().find(is_stranger) {
            bail!(
                "history {:x} at {url} comes from another first boot or restore than {keep:x}, so \
                 it cannot join it; if it is not wanted, stop its members and empty their data directories",
                said.history
            );
        }
        self.holders.retain(|it| it.root() == root);
        Ok(())
    }
}

fn list(histories: &[u64]) -> String {
    Vec::from_iter(histories.iter().map(|it| format!("{it:x}"))).join(",")
}

pub async fn run(options: Options) -> anyhow::Result<()> {
    let cluster = options.cluster.locate()?;
    let Some(keep) = options.keep else {
        let survey = Survey::of(&cluster, options.latest_keys).await?;
        survey.print_members()?;
        return Ok(survey.print_histories()?);
    };
    let mut survey = Survey::of(&cluster, 0).await?;
    survey.narrow_to(keep, &options.discard)?;
    let last_round = survey.holders.iter().map(|it| it.said.last_round).max();
    let request = ResolveRequest {
        keep,
        issued: survey.issued_by(&options.discard, keep)?,
        discard: options.discard,
        round: last_round.unwrap_or(0).saturating_add(1),
    };
    let known = survey.histories();
    let untold = carry_out(&cluster, &mut survey, &request).await;
    // A closed pipe counts as success in `main`, so its error is returned only after the verdict.
    let printed = survey.print_members().and_then(|()| {
        let mut absent = request.discard.iter().filter(|it| !known.contains(it));
        absent.try_for_each(|it| writeln!(stdout(), "no member that answered keeps history {it:x}"))
    });
    if let Some((url, error)) = untold.into_iter().next() {
        return Err(error.context(format!("{url} has not taken the choice; run this again")));
    }
    if let Some(Holder { said, .. }) = survey.holders.iter().find(|it| it.said.is_paused) {
        bail!(
            "the choice is saved, but {} is still {}",
            said.name,
            said.problem
        );
    }
    Ok(printed?)
}

/// Tells every member, and follows them until all serve the kept history, or time is up. Returns, by
/// URL, why some have not been told.
async fn carry_out(
    cluster: &Cluster,
    survey: &mut Survey,
    request: &ResolveRequest,
) -> BTreeMap<String, anyhow::Error> {
    let deadline = Instant::now() + TIME_TO_SETTLE;
    let mut told = BTreeSet::new();
    loop {
        let telling = survey.holders.iter().filter(|it| !told.contains(&it.url));
        let telling = telling.map(async |it| (it.url.clone(), it.tell(request).await));
        let mut untold = BTreeMap::new();
        for (url, outcome) in join_all(telling).await {
            match outcome {
                Ok(()) => drop(told.insert(url)),
                Err(error) => drop(untold.insert(url, error)),
            }
        }
        sleep(POLL_PAUSE).await;
        let urls = Vec::from_iter(survey.holders.drain(..).map(|it| it.url));
        let asking = urls.iter().map(|url| Holder::ask(cluster, url, 0));
        for (answer, url) in join_all(asking).await.into_iter().zip(&urls) {
            match answer {
                Ok(holder) => survey.holders.push(holder),
                // One that the kept history has removed exits.
                Err(error) => drop(survey.failures.insert(url.clone(), error)),
            }
        }
        let serves = |it: &Holder| it.said.history == request.keep && it.said.problem.is_empty();
        if untold.is_empty() && survey.holders.iter().all(serves) || Instant::now() > deadline {
            return untold;
        }
    }
}

#[tokio::test]
async fn a_copy_comes_from_the_longest_log_that_can_be_read() {
    let source = |members: &[(&str, Option<u64>, u64, u64)]| {
        let holder = |&(name, logged_term, logged, applied): &(&str, _, _, _)| Holder {
            url: name.to_owned(),
            client: OperatorClient::new(Channel::from_static("http://unused").connect_lazy()),
            said: HistoryDescription {
                history: 1,
                problem: "paused".to_owned(),
                is_stalled: name == "stalled",
                logged_term,
                logged,
                applied,
                ..Default::default()
            },
        };
        let survey = Survey {
            holders: members.iter().map(holder).collect(),
            failures: BTreeMap::new(),
        };
        survey.best_of(1).unwrap().url.clone()
    };
    let new = ("new", Some(2), 10, 8);
    assert_eq!(source(&[new, ("stalled", Some(2), 11, 5)]), "new");
    assert_eq!(source(&[new, ("deposed", Some(1), 20, 5)]), "new");
}
