//! `tidemark collections`: shows and changes the store's record of a prefix's collections.

mod comparison;
mod relocation;

use std::collections::BTreeSet;
use std::io::{Write, stdout};
use std::path::PathBuf;

use anyhow::{Context, anyhow, bail, ensure};
use clap::builder::NonEmptyStringValueParser;
use tidemark_kube::own_keys::definitions_key_of_0_5;
use tidemark_kube::{Catalog, CollectionsRecord, Declaration, RecordOf05};
use tidemark_mirror::{NotRecorded, ReadKeys, Stored, get_if_allowed};
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::{RangeRequest, RangeResponse, TxnRequest};
use tonic::Status;
use tonic::transport::Channel;

use self::comparison::differences;
use self::relocation::Relocation;
use crate::config::REQUEST;
use crate::endpoints::{Endpoints, explain};

pub const DEFAULT_PREFIX: &str = "/registry/";

#[derive(clap::Subcommand)]
pub enum Collections {
    /// Print the collections that the store declares, as a file
    #[command(after_help = "Example:\n  tidemark collections show > kinds.toml")]
    Show(Prefix),
    /// Replace them with those of a file. Running caches follow
    #[command(
        after_help = "Examples:\n  tidemark collections apply kinds.toml\n  tidemark collections apply kinds.toml --prefix /blue/ --tenant /blue/"
    )]
    Apply {
        /// The collections to serve beside the default ones [default: those that the store declares]
        #[arg(id = "name", value_name = "FILE")]
        file: Option<PathBuf>,
        /// A collection whose objects FILE stops serving on purpose, such as tasks.example.com. They stay stored
        #[arg(long, value_name = "RESOURCE", value_delimiter = ',', requires = "name", help_heading = REQUEST)]
        drop: Vec<String>,
        /// The caches' --tenant. It matters for a prefix that has no record
        #[arg(long, value_name = "PREFIX", help_heading = REQUEST, value_parser = NonEmptyStringValueParser::new())]
        tenant: Option<String>,
        #[command(flatten)]
        prefix: Prefix,
    },
    /// Retire a prefix in favour of another, so that no watch resumes across them. It copies no object
    #[command(after_help = "Example:\n  tidemark collections move --from /registry/ --to /moved/")]
    Move {
        /// The prefix whose caches are to stop serving
        #[arg(long, value_name = "PREFIX", help_heading = REQUEST, value_parser = NonEmptyStringValueParser::new())]
        from: String,
        /// The prefix whose caches take over its clients and its collections
        #[arg(long, value_name = "PREFIX", help_heading = REQUEST, value_parser = NonEmptyStringValueParser::new())]
        to: String,
        /// Move although the keys under --to are no exact copy of those under --from
        #[arg(long, help_heading = REQUEST)]
        allow_differences: bool,
        #[command(flatten)]
        cluster: Endpoints,
    },
}

#[derive(clap::Args)]
pub struct Prefix {
    /// The caches' --prefix
    #[arg(long, default_value = DEFAULT_PREFIX, help_heading = REQUEST, value_parser = NonEmptyStringValueParser::new())]
    prefix: String,
    #[command(flatten)]
    cluster: Endpoints,
}

struct Store(Channel);

pub async fn run(command: Collections) -> anyhow::Result<()> {
    let report = match command {
        Collections::Show(Prefix { prefix, cluster }) => {
            let stored = Store::connect(cluster)
                .await?
                .read(&prefix, &prefix)
                .await?;
            live_record(&stored)?.collections.to_toml()?
        }
        Collections::Apply {
            file,
            drop,
            tenant,
            prefix: Prefix { prefix, cluster },
        } => {
            let read = |path: PathBuf| {
                let read = || {
                    let (declaration, notes) = Declaration::read(&path)?;
                    notes.iter().for_each(|note| eprintln!("warning: {note}"));
                    Catalog::declared(&prefix, declaration)
                };
                read().with_context(|| format!("cannot use {}", path.display()))
            };
            let file = file.map(read).transpose()?;
            let store = Store::connect(cluster).await?;
            store.apply(&prefix, tenant.as_deref(), file, &drop).await?
        }
        Collections::Move {
            from,
            to,
            allow_differences,
            cluster,
        } => {
            Store::connect(cluster)
                .await?
                .move_clients(&from, &to, allow_differences)
                .await?
        }
    };
    Ok(stdout().write_all(report.as_bytes())?)
}

/// The record of a prefix that is served. Only the default prefix is served without one.
fn live_record(stored: &Stored) -> anyhow::Result<CollectionsRecord> {
    let prefix = &stored.prefix;
    let record = stored.record().transpose();
    let record = record.with_context(|| format!("cannot use the record of {prefix}"))?;
    ensure!(
        record.is_some() || (prefix == DEFAULT_PREFIX && !stored.is_listed),
        "{prefix} has no record of collections: if it is not mistyped, give it one with `tidemark collections apply --prefix {prefix} FILE`"
    );
    let record = record.unwrap_or_default();
    match &record.moved_to {
        Some(to) => bail!("the clients of {prefix} have moved to {to}"),
        None => Ok(record),
    }
}

/// A file replaces all collections, which is easily forgotten.
fn check_omissions(mut omitted: BTreeSet<String>, dropped: &[String]) -> anyhow::Result<()> {
    omitted.retain(|it| !dropped.contains(it));
    let omitted = Vec::from_iter(omitted);
    ensure!(
        omitted.is_empty(),
        "this leaves out {}, whose objects clients could take for deleted: give a FILE with all that is declared, or add --drop {}",
        omitted.join(", "),
        omitted.join(",")
    );
    Ok(())
}

fn check_writers_are_kept(present: &Catalog, file: &Catalog) -> anyhow::Result<()> {
    let declared = file.declared_resources();
    for collection in present.collections() {
        let name = collection.resource();
        ensure!(
            collection.write_rights.writers.is_none() || declared.contains(&name),
            "the file leaves out {name}, whose keys any writer could then change: add it, or first apply it without its writers"
        );
    }
    Ok(())
}

/// The new prefix may have a record already, if only the default one that its first cache wrote.
fn check_move_keeps(present: &Catalog, next: &Catalog, to: &str) -> anyhow::Result<()> {
    let mut lost = Vec::from_iter(&present.declared_resources() - &next.declared_resources());
    if let (Some(present), Some(next)) = (present.declaration(), next.declaration()) {
        lost.extend(present.settings_unlike(next));
    }
    ensure!(
        lost.is_empty(),
        "the collections of {to} lack {}, so nothing was moved: first give it what `tidemark collections show` prints, with `tidemark collections apply FILE --prefix {to} --tenant {to}`",
        lost.join(", ")
    );
    Ok(())
}

impl Store {
    async fn connect(cluster: Endpoints) -> anyhow::Result<Self> {
        Ok(Self(cluster.locate()?.connect().await?))
    }

    fn kv(&self) -> KvClient<Channel> {
        KvClient::new(self.0.clone()).max_decoding_message_size(usize::MAX)
    }

    async fn read(&self, prefix: &str, tenant: &str) -> anyhow::Result<Stored> {
        Stored::read(self, prefix, tenant).await.map_err(explain)
    }

    async fn apply(
        &self,
        prefix: &str,
        tenant: Option<&str>,
        file: Option<Catalog>,
        dropped: &[String],
    ) -> anyhow::Result<String> {
        let stored = self.read(prefix, tenant.unwrap_or(DEFAULT_PREFIX)).await?;
        let (prefix, found) = (&stored.prefix, stored.record());
        let catalog = match (file, &found) {
            (Some(file), _) => file,
            (None, Some(Ok(record))) => record.catalog(prefix)?,
            (None, Some(Err(why))) => bail!("give a FILE, because the record is of no use: {why}"),
            (None, None) if stored.is_listed => {
                bail!("give a FILE, because the record was deleted")
            }
            (None, None) => Catalog::new(prefix, "")?,
        };
        let declared = catalog.declared_resources();
        let moved_to = match &found {
            Some(Ok(record)) => &record.moved_to,
            Some(Err(_)) | None => &stored.listed_as_moved_to,
        };
        // They have kept their path, which a new tenant of this prefix would get too.
        if let Some(to) = moved_to {
            bail!(
                "the clients of {prefix} have moved to {to}: give --prefix {to}, or move them back with `tidemark collections move --from {to} --to {prefix}`"
            );
        }
        let present = live_record(&stored).ok();
        let present = present.and_then(|it| it.catalog(prefix).ok());
        let mut relocations = present.map_or(Vec::new(), |it| Relocation::all(&it, &catalog));
        let is_kept = |name: &&String| {
            declared.contains(*name) && relocations.iter().all(|it| it.resource() != **name)
        };
        if let Some(kept) = dropped.iter().find(is_kept) {
            bail!("--drop names {kept}, which the file declares");
        }
        relocations.retain(|it| !dropped.contains(&it.resource()));
        let write = match found {
            None => {
                let write = stored.create(self, &catalog).await;
                let write = write.map_err(|why| match why {
                    NotRecorded::Store(failure) => explain(failure),
                    refusal => anyhow!(refusal),
                })?;
                check_omissions(
                    self.kinds_of_0_5_omitted_by(&catalog, &stored).await?,
                    dropped,
                )
                .context("the caches of 0.5.0 had other --collections, or another --prefix")?;
                write
            }
            Some(Ok(record)) => {
                if record.has_collections_of(&catalog) {
                    return Ok(format!("{prefix} has these collections already\n"));
                }
                if let Ok(present) = record.catalog(prefix) {
                    check_writers_are_kept(&present, &catalog)?;
                    check_omissions(&present.declared_resources() - &declared, dropped)?;
                }
                stored.replace(&record.changed_to(&catalog, prefix))
            }
            Some(Err(_)) => {
                let record = CollectionsRecord::default().changed_to(&catalog, prefix);
                stored.replace(&record.of_tenant(&stored.tenant).renewed())
            }
        };
        for relocation in &relocations {
            relocation.check(self, 0).await?;
        }
        let revision = self.write(write).await?;
        let applied = format!("applied to {prefix} at revision {revision}");
        for relocation in &relocations {
            let late = relocation.check(self, revision).await;
            late.with_context(|| format!("{applied}, but a writer may have been running"))?;
        }
        Ok(applied + "\n")
    }

    async fn move_clients(
        &self,
        from: &str,
        to: &str,
        allows_differences: bool,
    ) -> anyhow::Result<String> {
        let (from, to) = tokio::try_join!(self.read(from, from), self.read(to, to))?;
        ensure!(
            from.prefix != to.prefix,
            "--from and --to are the same prefix"
        );
        let left = live_record(&from)?;
        // Its former clients have kept its path, so no others may come to be served under that.
        let home = to.clone().after_moves(self).await.map_err(explain)?.prefix;
        ensure!(
            [&to.prefix, &from.prefix].contains(&&home),
            "the clients of {} have moved to {home}, and only they can return: choose another --to",
            to.prefix
        );
        // A prefix that is served already keeps its own collections.
        let served = to.record().and_then(Result::ok);
        let served = served.filter(|it| it.moved_to.is_none());
        let catalog = served.as_ref().unwrap_or(&left).catalog(&to.prefix)?;
        check_move_keeps(&left.catalog(&to.prefix)?, &catalog, &to.prefix)?;
        let mut record = CollectionsRecord::default().changed_to(&catalog, &to.prefix);
        record.tenant.clone_from(&left.tenant);
        let write = to.move_here(&record.renewed(), &from, left);
        let (from, to) = (&from.prefix, &to.prefix);
        let differences_at = async |revision| match allows_differences {
            true => Ok(None),
            false => differences(self, from, to, revision).await,
        };
        if let Some(differences) = differences_at(0).await? {
            bail!(
                "{to} is no exact copy of {from}, so nothing was moved: stop the writers and copy again, or add --allow-differences. {differences}"
            );
        }
        let revision = self.write(write).await?;
        let moved = format!("moved from {from} to {to} at revision {revision}");
        // No transaction can require that nothing was deleted, so this looks again at its revision.
        let late = differences_at(revision).await;
        match late.with_context(|| format!("{moved}, but could not check for late writes"))? {
            Some(differences) => {
                bail!("{moved}, but a writer was still running: copy what it wrote. {differences}")
            }
            None => Ok(moved + "\n"),
        }
    }

    /// What the caches of 0.5.0 served and `catalog` does not. Their key is that of the tenant if they had
    /// moved from there, and otherwise the prefix's own.
    async fn kinds_of_0_5_omitted_by(
        &self,
        catalog: &Catalog,
        stored: &Stored,
    ) -> anyhow::Result<BTreeSet<String>> {
        let read = async |tenant: &str| {
            let key = definitions_key_of_0_5(tenant);
            let pair = get_if_allowed(self, key.clone()).await.map_err(explain)?;
            let agreed = pair.map(|it| RecordOf05::decode(&it.value)).transpose();
            let agreed = agreed.with_context(|| format!("{key} is damaged: delete it"))?;
            anyhow::Ok(agreed.unwrap_or_default())
        };
        let tenants = read(&stored.tenant).await?;
        Ok(match tenants.names_prefix_of(catalog, &stored.tenant) {
            true => tenants.omitted_by(catalog, &stored.tenant),
            false => (read(&stored.prefix).await?).omitted_by(catalog, &stored.prefix),
        })
    }

    async fn write(&self, request: TxnRequest) -> anyhow::Result<i64> {
        let answer = self.kv().txn(request).await.map_err(explain)?;
        let answer = answer.into_inner();
        ensure!(
            answer.succeeded,
            "somebody else has just changed the record, so nothing was written: look at it, and try again"
        );
        Ok(answer.header.context("the answer has no header")?.revision)
    }
}

impl ReadKeys for Store {
    async fn range(&self, request: RangeRequest) -> Result<RangeResponse, Status> {
        Ok(self.kv().range(request).await?.into_inner())
    }
}
