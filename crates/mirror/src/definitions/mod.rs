//! Which collections the mirror's keys form, as of which revision.
//!
//! The store holds that in [a record](CollectionsRecord) under the prefix. A mirror reads it before it
//! serves a window, and its feed brings every later change in order with the objects. A change that
//! makes it serve anything differently is never applied: the mirror starts over instead, unless it only
//! [adds collections](crate::new_kinds). So a revision is handed out only under the record as of that
//! revision, however long the process is paused.
//!
//! This file is the decision alone. [`keeper`] reads and creates the record.

mod keeper;
mod moves;
mod stored;

use std::sync::Arc;

use tidemark_history::Revision;
use tidemark_kube::own_keys::record_key;
use tidemark_kube::{Catalog, CollectionsRecord, Meaning, Read, RecordError};

pub use self::keeper::{Keeper, keep_recorded};
pub use self::stored::{NotRecorded, ReadKeys, Stored, get_if_allowed};

/// What a mirror knows of its collections. It holds from [`Definitions::revision`] on, for as long as
/// the mirror has no other.
#[derive(Clone)]
pub struct Definitions {
    /// What values are decoded under, and requests are parsed by.
    pub catalog: Arc<Catalog>,
    /// The revision of the record, or zero if there is none.
    pub revision: Revision,
    /// Whether the cache was started with a file that declares something else.
    pub differs_from_file: bool,
    record: CollectionsRecord,
    standing: Standing,
    /// What holds for every read, and for the reads that each meaning concerns.
    of_all: Admission,
    limits: Vec<(Meaning, Admission)>,
    /// What holds for namespaces, which depend on all other collections unless they are declared.
    of_namespaces: Admission,
}

#[derive(Clone, PartialEq)]
enum Standing {
    Unread,
    Recorded,
    /// The prefix has no record, and the mirror's own collections are to be its first.
    Unrecorded,
    /// The same for another prefix than the tenant's, while neither has an object. It is served as
    /// empty, and [takes the other's place](Keeper::claim_if_occupied) only with its first object.
    Vacant,
    /// The record has been deleted. It holds all the same, and is to be put back.
    Deleted,
    /// No read by collection is served, for this reason.
    Refused(Arc<str>),
}

/// Whether a read is served. The later variants are the stricter ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Admission {
    /// Yes, and it may go on from this revision or a later one.
    Since(Revision),
    /// Once the mirror's collections are recorded. Until then another cache could define them otherwise.
    OnceRecorded,
    /// Not under these definitions.
    Never,
}

/// What a mirror was started with.
pub struct Own {
    /// The collections of its file, or the default ones. In front of kube-apiserver they come from no
    /// declaration, and only the record's prefix concerns the mirror.
    catalog: Arc<Catalog>,
    prefix: String,
    tenant: String,
}

impl Definitions {
    fn unread(own: &Own) -> Self {
        Self {
            catalog: own.catalog.clone(),
            revision: Revision(0),
            differs_from_file: false,
            record: CollectionsRecord::default(),
            standing: Standing::Unread,
            of_all: Admission::Never,
            limits: Vec::new(),
            of_namespaces: Admission::Since(Revision(0)),
        }
    }

    /// Whether the mirror has read the record, or found that there is none.
    pub fn are_known(&self) -> bool {
        self.standing != Standing::Unread
    }

    fn serves_record(&self) -> bool {
        matches!(self.standing, Standing::Recorded | Standing::Deleted)
    }

    /// Why no read by collection is served, and what ends that.
    pub fn refusal(&self) -> Option<&str> {
        match &self.standing {
            Standing::Refused(why) => Some(why),
            _ => None,
        }
    }

    /// Whether the caches of 0.5.0 had agreed on another prefix than the tenant's own, and this is it.
    fn were_moved_by_0_5(&self, own: &Own) -> bool {
        own.prefix != own.tenant && stored::names_prefix(&self.record, &self.catalog, &own.tenant)
    }

    /// No read at all goes on from before this revision, as far as the store has recorded.
    pub fn since(&self) -> Revision {
        match self.of_all {
            Admission::Since(since) => since,
            Admission::OnceRecorded | Admission::Never => Revision(0),
        }
    }

    /// Whether `read`, which was parsed by their catalog, is served under them.
    pub fn admit(&self, read: &Read) -> Admission {
        let concerned = (self.limits.iter()).filter(|(it, _)| it.concerns(&read.selector));
        let admission = concerned.fold(self.of_all, |so_far, (_, own)| so_far.max(*own));
        let it = read.collection();
        match it.plural == "namespaces" && it.group.is_empty() && !it.is_behind_gateway {
            true => admission.max(self.of_namespaces),
            false => admission,
        }
    }

    /// Whether a mirror that has served under `earlier` can go on under these without starting over.
    pub(crate) fn continues(&self, earlier: &Self) -> bool {
        let stops_serving = self.refusal().is_some() && earlier.refusal().is_none();
        Arc::ptr_eq(&self.catalog, &earlier.catalog) && (!stops_serving || !earlier.are_known())
    }

    /// The definitions after a read of the store. `self` are the earlier ones of the same history.
    fn after_reading(&self, own: &Own, stored: &Stored) -> Self {
        if let Some((pair, record)) = stored.record.as_ref().zip(stored.record()) {
            return self.after_write(own, record, Revision(pair.mod_revision));
        }
        if let Some(to) = &stored.listed_as_moved_to {
            return self.refused(own.refusal_after_move(to), self.revision);
        }
        // The lost record may have declared kinds and their writers, or have retired the prefix.
        let has_defaults_only = own.catalog.declaration().is_some_and(|it| it.is_empty());
        if stored.is_listed && has_defaults_only && self.revision == Revision(0) {
            let (key, Own { prefix, tenant, .. }) = (record_key(&own.prefix), own);
            let why = format!(
                "the record of collections in {key} has been deleted: unless the clients of {prefix} have moved, put it back with `tidemark collections apply --prefix {prefix} --tenant {tenant} FILE`, where an empty file gives the default collections"
            );
            return self.refused(why, self.revision);
        }
        // Caches with no file of their own would otherwise put back the default collections.
        let (catalog, record) = match self.revision > Revision(0) {
            true => (self.catalog.clone(), self.record.clone().renewed()),
            false => (own.catalog.clone(), stored.implied(&own.catalog)),
        };
        let admission = |is_admitted, since| match is_admitted {
            true => Admission::Since(since),
            false => Admission::OnceRecorded,
        };
        let limits = catalog.meanings(&own.tenant).into_iter().map(|it| {
            let admission = admission(record.admits(&it), record.since_of(&it));
            (it, admission)
        });
        // A gateway has no meanings, which would name the prefix.
        let is_tenants = catalog.declaration().is_some() || own.prefix == own.tenant;
        let has_defaults = own.prefix == own.tenant && own.file().is_none();
        Self {
            of_namespaces: admission(has_defaults, record.namespaces_since()),
            of_all: admission(is_tenants && !record.is_renewed(), record.since(&catalog)),
            limits: without_needless(limits),
            standing: Standing::Unrecorded,
            catalog,
            record,
            ..self.clone()
        }
    }

    /// The definitions from `revision` on, in which `record` was written.
    fn after_write(
        &self,
        own: &Own,
        record: Result<CollectionsRecord, RecordError>,
        revision: Revision,
    ) -> Self {
        let (key, prefix) = (record_key(&own.prefix), &own.prefix);
        let unusable = |why: &dyn std::fmt::Display| {
            format!(
                "the record of collections in {key} cannot be used, since {why}: upgrade this cache, or replace the record with `tidemark collections apply --prefix {prefix} FILE`"
            )
        };
        let served = record.map_err(|why| unusable(&why)).and_then(|record| {
            if let Some(to) = &record.moved_to {
                return Err(own.refusal_after_move(to));
            }
            if let Some(tenant) = record.tenant.as_ref().filter(|it| own.would_misroute(it)) {
                return Err(format!(
                    "{prefix} belongs to the tenant {tenant}: give this cache --tenant {tenant}, or, if the clients of {0} are to move there, run `tidemark collections move --from {0} --to {prefix}`",
                    own.tenant
                ));
            }
            let catalog = self.catalog_for(own, &record);
            Ok((catalog.map_err(|why| unusable(&why))?, record))
        });
        let (catalog, record) = match served {
            Ok(served) => served,
            Err(why) => return self.refused(why, revision),
        };
        let limits = catalog.meanings(prefix).into_iter().map(|it| {
            let since = record.since_of(&it);
            (it, Admission::Since(since))
        });
        Self {
            differs_from_file: (own.file()).is_some_and(|it| !record.has_collections_of(it)),
            of_all: Admission::Since(record.since(&catalog)),
            limits: without_needless(limits),
            of_namespaces: Admission::Since(record.namespaces_since()),
            standing: Standing::Recorded,
            catalog,
            revision,
            record,
        }
    }

    /// The definitions that serve nothing under the record of `revision`.
    fn refused(&self, why: String, revision: Revision) -> Self {
        Self {
            revision,
            differs_from_file: false,
            standing: Standing::Refused(why.into()),
            of_all: Admission::Never,
            ..self.clone()
        }
    }

    /// The same definitions, for a cache whose tenant has turned out to belong to the prefix `other`.
    fn of_other_tenant(self, own: &Own, other: &str) -> Self {
        let prefix = &own.prefix;
        let why = format!(
            "this cache would show {prefix} to the clients of {other}: give it --prefix {other}; or, if {prefix} has clients of its own, their --tenant; or, if those of {other} are to move there, run `tidemark collections move --from {other} --to {prefix}`"
        );
        match self.refusal() {
            Some(_) => self,
            None => self.refused(why, self.revision),
        }
    }

    /// The definitions of a second prefix that has been found empty at `revision`, as the first has.
    fn vacant_since(&self, revision: Revision) -> Self {
        Self {
            standing: Standing::Vacant,
            of_all: Admission::Since(revision),
            limits: Vec::new(),
            of_namespaces: Admission::Since(revision),
            ..self.clone()
        }
    }

    fn after_deletion(&self) -> Self {
        let mut next = self.clone();
        // What is refused stays so, until an administrator writes a record.
        if next.standing == Standing::Recorded {
            next.standing = Standing::Deleted;
        }
        next
    }

    fn catalog_for(
        &self,
        own: &Own,
        record: &CollectionsRecord,
    ) -> Result<Arc<Catalog>, tidemark_kube::CatalogError> {
        if (self.catalog.declaration()).is_none_or(|it| *it == record.collections) {
            return Ok(self.catalog.clone());
        }
        let mut catalog = record.catalog(&own.prefix)?;
        if let Some(file) = own.file() {
            catalog.restrict_to(file);
        }
        catalog.share_unchanged(&self.catalog);
        Ok(Arc::new(catalog))
    }
}

impl Own {
    fn refusal_after_move(&self, to: &str) -> String {
        let prefix = &self.prefix;
        format!(
            "the clients of {prefix} have moved to {to}: give this cache --prefix {to}, or move them back with `tidemark collections move --from {to} --to {prefix}`"
        )
    }

    /// Whether it serves its prefix under the path of another. In front of kube-apiserver there are no
    /// such paths, since each cluster has its own CA.
    fn borrows_path(&self) -> bool {
        self.catalog.declaration().is_some() && self.tenant != self.prefix
    }

    /// Whether it would serve the objects of `tenant` to another's clients.
    fn would_misroute(&self, tenant: &str) -> bool {
        self.borrows_path() && self.tenant != tenant
    }

    /// The collections of its file, if that declares any.
    fn file(&self) -> Option<&Catalog> {
        let declares = self.catalog.declaration().is_some_and(|it| !it.is_empty());
        declares.then_some(&self.catalog)
    }
}

/// Nearly all meanings hold for every revision, and every read looks through the rest.
fn without_needless(all: impl Iterator<Item = (Meaning, Admission)>) -> Vec<(Meaning, Admission)> {
    all.filter(|(_, it)| *it != Admission::Since(Revision(0)))
        .collect()
}
