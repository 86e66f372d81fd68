//! The operator's commands for the store: backups, a new history, and membership.

use std::io::{Write, stdout};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use tidemark_net::parse_url;
use tidemark_proto::etcdserverpb as pb;
use tidemark_proto::etcdserverpb::cluster_client::ClusterClient;
use tidemark_proto::etcdserverpb::maintenance_client::MaintenanceClient;
use tidemark_proto::tidemark::v1::operator_client::OperatorClient;
use tidemark_proto::tidemark::v1::order_request::Order;
use tidemark_proto::tidemark::v1::{CopyHistoryRequest, OverruleRequest};
use tidemark_store::{NewHistory, backup, restore};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tonic::transport::Channel;

use crate::endpoints::{ANSWER_TIMEOUT, Endpoints, explain, fetch};
use crate::order;
use crate::resolve::{Survey, parse_history};

/// A member answers an overrule once that is durable, and then needs a few more syncs.
const TIME_TO_SERVE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Backup {
    /// Where to write it
    file: PathBuf,
    /// Replace a file of that name, once the new backup is complete
    // It is off because after a mistaken delete, the older backup is the one that is needed. Turn it on
    // for a job that reuses one name and keeps copies elsewhere. See journal/safe-defaults.md.
    #[arg(long, help_heading = crate::config::REQUEST)]
    overwrite: bool,
    /// Copy this history, even from a member that is paused. The copy is not proven to be current, and may hold writes that were never confirmed
    #[arg(long, value_name = "ID", value_parser = parse_history, help_heading = crate::config::REQUEST)]
    history: Option<u64>,
    #[command(flatten)]
    cluster: Endpoints,
}

#[derive(clap::Args)]
pub struct Overrule {
    /// Confirms that writes which this member lacks are lost for good
    #[arg(long, required = true, help_heading = crate::config::REQUEST)]
    accept_data_loss: bool,
    #[command(flatten)]
    history: NewHistory,
    #[command(flatten)]
    cluster: Endpoints,
}

#[derive(clap::Subcommand)]
pub enum Member {
    /// Print every member
    #[command(after_help = "Example:\n  tidemark member list")]
    List(Endpoints),
    /// Add a member. It votes once it has been started and has caught up
    #[command(after_help = "Example:\n  tidemark member add store-4 https://10.0.0.4:7400")]
    Add {
        #[command(flatten)]
        newcomer: Newcomer,
        /// Keep it from voting until `tidemark member promote`
        #[arg(long)]
        learner: bool,
        #[command(flatten)]
        cluster: Endpoints,
    },
    /// Give a learner its vote
    #[command(after_help = "Example:\n  tidemark member promote store-4")]
    Promote(Existing),
    /// Remove a member. If it is running, it stops
    #[command(after_help = "Example:\n  tidemark member remove store-2")]
    Remove(Existing),
    /// Take the vote from a stopped member until it is back, so that the others can restart without it
    #[command(after_help = "Example:\n  tidemark member suspend store-2")]
    Suspend(Existing),
    /// Tell a member with an empty directory that its disk is gone for good, if it waits for that
    #[command(
        after_help = "Example:\n  tidemark member disk-lost --endpoints https://10.0.0.2:7400"
    )]
    DiskLost(Endpoints),
    /// Remove a lost member, and add another in its place
    #[command(
        after_help = "Example:\n  tidemark member replace store-2 store-4 https://10.0.0.4:7400"
    )]
    Replace {
        #[command(flatten)]
        lost: Existing,
        #[command(flatten)]
        newcomer: Newcomer,
    },
}

#[derive(clap::Args)]
pub struct Existing {
    /// The member's name, URL or id
    member: String,
    #[command(flatten)]
    cluster: Endpoints,
}

#[derive(clap::Args)]
pub struct Newcomer {
    /// The new member's name
    name: String,
    /// Where the other members and clients will reach it
    #[arg(value_parser = parse_url)]
    url: String,
}

/// Until it is complete the file has another name, and after `stop` or a failure it is removed.
pub async fn backup(options: Backup, stop: CancellationToken) -> anyhow::Result<()> {
    let outcome = stop.run_until_cancelled(download(options)).await;
    outcome.context("stopped before the backup was complete")?
}

async fn download(options: Backup) -> anyhow::Result<()> {
    let name = options.file.display();
    // The finished file is renamed onto its name, which would replace a link, a pipe or a device.
    let path = match options.file.symlink_metadata() {
        Ok(_) if options.file.is_file() => options.file.canonicalize()?,
        Ok(_) => bail!("{name} is not a regular file, nor a link to one: choose another name"),
        Err(_) => std::path::absolute(&options.file)?,
    };
    ensure!(
        options.overwrite || !path.exists(),
        "{name} exists: choose another name, or give --overwrite to replace it"
    );
    let cluster = options.cluster.locate()?;
    // These outlive the download, since a connection that no client holds sends no pings.
    let (survey, mut client);
    let pieces = match options.history {
        Some(history) => {
            survey = Survey::of(&cluster, 0).await?;
            let holder = survey.best_of(history)?;
            // One that serves has applied whatever was confirmed more than a moment ago.
            let with_unapplied =
                !holder.said.problem.is_empty() && holder.said.logged > holder.said.applied;
            let request = CopyHistoryRequest {
                history,
                with_unapplied,
            };
            holder.client.clone().copy_history(request).await
        }
        None => {
            client = MaintenanceClient::new(cluster.connect_to_copy().await?)
                .max_decoding_message_size(usize::MAX);
            client.snapshot(pb::SnapshotRequest {}).await
        }
    };
    let mut pieces = pieces.map_err(explain)?.into_inner();
    let directory = path.parent().context("a backup needs a file name")?;
    // Readable by its owner alone, as it holds the secrets too.
    let mut file = tempfile::NamedTempFile::with_prefix_in("unfinished-backup-", directory)?;
    while let Some(piece) = pieces.message().await.map_err(explain)? {
        file.write_all(&piece.blob)
            .context("cannot write the backup")?;
    }
    file.as_file().sync_all()?;
    backup::verify(file.as_file()).context("the download is unusable")?;
    let persisted = match options.overwrite {
        true => file.persist(&path),
        // The name may have been taken during the download.
        false => file.persist_noclobber(&path),
    };
    let file = persisted.with_context(|| format!("cannot write {name}"))?;
    let bytes = file.metadata()?.len();
    std::fs::File::open(directory)?.sync_all()?;
    Ok(writeln!(
        stdout(),
        "wrote {name} ({})",
        bytesize::ByteSize(bytes)
    )?)
}

pub async fn restore(options: restore::Options) -> anyhow::Result<()> {
    let restored @ restore::Restored {
        keys,
        source_revision,
        history,
        revision,
        ..
    } = restore::run(options).await?;
    Ok(writeln!(
        stdout(),
        "restored {keys} keys from revision {source_revision} as history {history:x}, at revision {revision}\n{}",
        restored.next_step()
    )?)
}

pub async fn overrule(options: Overrule) -> anyhow::Result<()> {
    let cluster = options.cluster.locate()?;
    let [url] = &cluster.endpoints[..] else {
        bail!("give --endpoints the URL of exactly one member: the one whose data is to survive");
    };
    let request = OverruleRequest {
        revision: options.history.revision()?.0,
    };
    let mut client = OperatorClient::new(cluster.security.dialer().channel(url)?);
    let response = client
        .overrule(request)
        .await
        .map_err(explain)?
        .into_inner();
    let header = response.header.unwrap_or_default();
    // A closed pipe counts as success in `main`, so its error must come last.
    let printed = writeln!(
        stdout(),
        "{url} goes on as history {:x}, at revision {}",
        header.cluster_id,
        header.revision
    );
    let serves = async {
        while cluster.connect().await.is_err() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(TIME_TO_SERVE, serves).await.with_context(|| {
        format!("the overrule has taken effect, but {url} does not serve; see that member's log")
    })?;
    Ok(printed?)
}

pub async fn member(command: Member) -> anyhow::Result<()> {
    match command {
        Member::List(cluster) => print(&Members::of(cluster).await?.list),
        Member::DiskLost(member) => order::run(Order::DiskLost, member).await,
        Member::Add {
            newcomer,
            learner,
            cluster,
        } => {
            let mut members = Members::of(cluster).await?;
            members.check_is_new(&newcomer, None)?;
            print_how_to_start(&members.add(&newcomer, learner).await?, newcomer)
        }
        Member::Promote(existing) => {
            let (mut members, id) = existing.find().await?;
            let promoted = members
                .client
                .member_promote(pb::MemberPromoteRequest { id })
                .await;
            print(&promoted.map_err(explain)?.into_inner().members)
        }
        Member::Remove(existing) => {
            let mut members = Members::of_even_if_waiting(existing.cluster).await?;
            let id = members.id_of(&existing.member)?;
            print(&members.remove(id).await?)
        }
        Member::Suspend(existing) => suspend(existing).await,
        Member::Replace { lost, newcomer } => {
            let (mut members, id) = lost.find().await?;
            members.check_is_new(&newcomer, Some(id))?;
            // One that has yet to get its vote, as after an overrule, is listed as a learner too.
            let was_learner = members
                .list
                .iter()
                .any(|it| it.id == id && it.stays_learner);
            let intended_voters = members.list.iter().filter(|it| !it.stays_learner);
            if intended_voters.count() == 2 && !was_learner {
                return members.replace_one_of_two(id, newcomer).await;
            }
            members.remove(id).await?;
            let added = members.add(&newcomer, was_learner).await;
            let added =
                added.context("the old member is removed; finish with `tidemark member add`")?;
            print_how_to_start(&added, newcomer)
        }
    }
}

/// Removes the member and adds it again. It then joins as a new member does, but keeps its data. See
/// journal/maintenance.md.
async fn suspend(Existing { member, cluster }: Existing) -> anyhow::Result<()> {
    let cluster = cluster.locate()?;
    let mut members = Members::listed_by(cluster.connect_for_members().await?, true).await?;
    let id = members.id_of(&member)?;
    let listed = members.list.iter().find(|it| it.id == id);
    let listed = listed.expect("its id is from this list");
    ensure!(!listed.is_learner, "{member} has no vote");
    let (name, url) = (listed.name.clone(), listed.peer_ur_ls.concat());
    let asking = fetch(&cluster.security, &url, "/livez");
    ensure!(
        asking.await.is_err(),
        "{member} is running, and would get its vote back at once; stop it first"
    );
    // Either step may take effect although it fails.
    let finish = format!(
        "if `tidemark member list` now lacks {url}, finish with `tidemark member add {name} {url}`"
    );
    let suspending = async {
        members.remove(id).await?;
        members.add(&Newcomer { name, url }, false).await
    };
    print(&suspending.await.context(finish)?)?;
    Ok(writeln!(
        stdout(),
        "Start {member} as before, with no older release than the others'. It votes again once it has caught up."
    )?)
}

struct Members {
    client: ClusterClient<Channel>,
    list: Vec<pb::Member>,
}

impl Existing {
    async fn find(self) -> anyhow::Result<(Members, u64)> {
        let members = Members::of(self.cluster).await?;
        let id = members.id_of(&self.member)?;
        Ok((members, id))
    }
}

impl Members {
    fn id_of(&self, wanted: &str) -> anyhow::Result<u64> {
        // That is the name of every member that has not started, and what an unset variable gives.
        ensure!(!wanted.is_empty(), "give the member's name, URL or id");
        let url = parse_url(wanted).unwrap_or_default();
        let id = u64::from_str_radix(wanted.trim_start_matches("0x"), 16).ok();
        let matches = |member: &&pb::Member| {
            member.name == wanted || member.peer_ur_ls.contains(&url) || Some(member.id) == id
        };
        let found = self.list.iter().find(matches).map(|member| member.id);
        found.with_context(|| format!("no member has the name, URL or id {wanted}"))
    }

    async fn of(cluster: Endpoints) -> anyhow::Result<Self> {
        Self::listed_by(cluster.locate()?.connect_for_members().await?, true).await
    }

    /// A store that waits for a learner, at its start or after a restore, answers no read but takes removals.
    async fn of_even_if_waiting(cluster: Endpoints) -> anyhow::Result<Self> {
        let cluster = cluster.locate()?;
        let error = match cluster.connect_for_members().await {
            Ok(channel) => return Self::listed_by(channel, true).await,
            Err(error) => error,
        };
        let [url] = &cluster.endpoints[..] else {
            return Err(error);
        };
        let asking = Self::listed_by(cluster.security.dialer().channel(url)?, false);
        let members = timeout(ANSWER_TIMEOUT, asking)
            .await
            .ok()
            .and_then(Result::ok);
        let has_learner = |it: &Self| it.list.iter().any(|it| it.is_learner);
        members.filter(has_learner).ok_or(error)
    }

    async fn listed_by(channel: Channel, linearizable: bool) -> anyhow::Result<Self> {
        let mut client = ClusterClient::new(channel);
        let listed = client
            .member_list(pb::MemberListRequest { linearizable })
            .await;
        Ok(Self {
            client,
            list: listed.map_err(explain)?.into_inner().members,
        })
    }

    fn check_is_new(&self, newcomer: &Newcomer, leaving: Option<u64>) -> anyhow::Result<()> {
        let clashes = |member: &&pb::Member| {
            member.name == newcomer.name || member.peer_ur_ls.contains(&newcomer.url)
        };
        match self
            .list
            .iter()
            .filter(|member| Some(member.id) != leaving)
            .find(clashes)
        {
            Some(member) => bail!("member {:x} already has this name or URL", member.id),
            None => Ok(()),
        }
    }

    async fn remove(&mut self, id: u64) -> anyhow::Result<Vec<pb::Member>> {
        let removed = self
            .client
            .member_remove(pb::MemberRemoveRequest { id })
            .await;
        Ok(removed.map_err(explain)?.into_inner().members)
    }

    /// A cluster never shrinks to one, not even for a moment, so the addition comes first.
    async fn replace_one_of_two(&mut self, id: u64, newcomer: Newcomer) -> anyhow::Result<()> {
        let is_at_url = |it: &&pb::Member| it.peer_ur_ls.contains(&newcomer.url);
        let Some(lost) = self.list.iter().find(is_at_url) else {
            self.add(&newcomer, false).await?;
            let members = self
                .remove(id)
                .await
                .context("the new member is added; finish with `tidemark member remove`")?;
            return print_how_to_start(&members, newcomer);
        };
        ensure!(
            lost.name.is_empty() || lost.name == newcomer.name,
            "a cluster never shrinks to one member, so at this URL the new one must keep the name {}",
            lost.name
        );
        // An empty member at that URL takes its place without any change.
        print_how_to_start(&self.list, newcomer)
    }

    /// etcd's request carries no name: a member announces its own when it starts.
    async fn add(
        &mut self,
        newcomer: &Newcomer,
        is_learner: bool,
    ) -> anyhow::Result<Vec<pb::Member>> {
        let request = pb::MemberAddRequest {
            peer_ur_ls: vec![newcomer.url.clone()],
            is_learner,
        };
        let added = self.client.member_add(request).await;
        Ok(added.map_err(explain)?.into_inner().members)
    }
}

/// Call it last, since a closed pipe ends the command as a success.
fn print_how_to_start(
    members: &[pb::Member],
    Newcomer { name, url }: Newcomer,
) -> anyhow::Result<()> {
    print(members)?;
    let named = members
        .iter()
        .filter(|member| !member.name.is_empty() && member.name != name);
    let others: String = named
        .map(|member| format!("{}={},", member.name, member.peer_ur_ls.concat()))
        .collect();
    Ok(writeln!(
        stdout(),
        "Start it with an empty data directory and:\n  --name {name} --members {others}{name}={url}"
    )?)
}

fn print(members: &[pb::Member]) -> anyhow::Result<()> {
    for member in members {
        let name = if member.name.is_empty() {
            "(not started)"
        } else {
            &member.name
        };
        let role = if member.is_learner {
            "learner"
        } else {
            "voter"
        };
        writeln!(
            stdout(),
            "{:<16x}  {name:<13}  {role:<7}  {}",
            member.id,
            member.peer_ur_ls.concat()
        )?;
    }
    Ok(())
}
