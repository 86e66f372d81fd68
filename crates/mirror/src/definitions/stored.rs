//! Reads what the store holds about one prefix, and makes the transactions that change it. Caches and
//! `tidemark collections` share this, each with its own way to send a read.

use bytes::Bytes;
use tidemark_history::{KeyRange, Revision};
use tidemark_kube::own_keys::{definitions_key_of_0_5, listing_key, normal_prefix, record_key};
use tidemark_kube::{Catalog, CollectionsRecord, RecordError};
use tidemark_proto::etcdserverpb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidemark_proto::etcdserverpb::request_op::Request::RequestPut;
use tidemark_proto::etcdserverpb::{
    Compare, PutRequest, RangeRequest, RangeResponse, RequestOp, TxnRequest,
};
use tidemark_proto::mvccpb::KeyValue;
use tonic::{Code, Status};

/// Sends a linearizable read to the store.
pub trait ReadKeys: Sync {
    /// Its answer.
    fn range(
        &self,
        request: RangeRequest,
    ) -> impl Future<Output = Result<RangeResponse, Status>> + Send;
}

/// What the store holds about one prefix.
#[derive(Clone, Debug, Default)]
pub struct Stored {
    /// It ends in one slash.
    pub prefix: String,
    /// The first prefix of its tenant, in the same form.
    pub tenant: String,
    pub(super) record: Option<KeyValue>,
    /// Whether it has had a record.
    pub is_listed: bool,
    /// Where its clients have gone, by its listing, which outlives the deletion of a retired prefix.
    /// Releases up to 0.8.0 note that only in the record.
    pub listed_as_moved_to: Option<String>,
    pub(super) of_0_5: Option<KeyValue>,
}

/// Why a prefix gets no first record.
#[derive(Debug, thiserror::Error)]
pub enum NotRecorded {
    /// Its tenant's clients may hold revisions of another prefix.
    #[error(
        "{prefix} is a second prefix beside {first}: if --prefix is mistyped, correct it; if the clients of {first} are to move there, run `tidemark collections move --from {first} --to {prefix}`; if it has clients of its own, add --tenant {prefix}"
    )]
    #[allow(missing_docs)]
    SecondPrefix { prefix: String, first: String },
    /// The store dates from 0.5.0, and the cache may be looking in the wrong place for its objects.
    #[error(
        "the caches of 0.5.0 defined {0} otherwise: start this one with the --prefix and --collections that they had, and then run `tidemark collections apply FILE`"
    )]
    ChangedInUpgrade(String),
    /// The cache may not read this key.
    #[error("the store denies the cache the key {0}: let its user read that")]
    Unreadable(String),
    /// The store failed or refused.
    #[error("{}", .0.message())]
    Store(#[from] Status),
}

impl Stored {
    /// Takes one round trip.
    pub async fn read(store: &impl ReadKeys, prefix: &str, tenant: &str) -> Result<Self, Status> {
        let (record, listing, of_0_5) = futures::try_join!(
            get(store, record_key(prefix)),
            get_if_allowed(store, listing_key(prefix)),
            get_if_allowed(store, definitions_key_of_0_5(tenant)),
        )?;
        Ok(Self {
            prefix: normal_prefix(prefix),
            tenant: normal_prefix(tenant),
            record,
            is_listed: listing.is_some(),
            listed_as_moved_to: (listing.filter(|it| !it.value.is_empty()))
                .map(|it| String::from_utf8_lossy(&it.value).into()),
            of_0_5,
        })
    }

    /// The prefix's record, if it has one.
    pub fn record(&self) -> Option<Result<CollectionsRecord, RecordError>> {
        let pair = self.record.as_ref()?;
        let revision = Revision(pair.mod_revision);
        Some(CollectionsRecord::decode(&pair.value, revision))
    }

    /// What holds for a cache with `catalog` while there is no record: the definitions of 0.5.0, or
    /// the default ones. If a record was lost, nothing is known of earlier revisions.
    pub(super) fn implied(&self, catalog: &Catalog) -> CollectionsRecord {
        let unknown = CollectionsRecord::default().renewed();
        match &self.of_0_5 {
            _ if self.is_listed => unknown,
            None => CollectionsRecord::default(),
            Some(pair) => {
                let (own, revision) = (catalog.meanings(&self.tenant), Revision(pair.mod_revision));
                CollectionsRecord::of_0_5(&pair.value, revision, &own).unwrap_or(unknown)
            }
        }
    }

    /// The transaction that writes `record` as this prefix's, unless that has changed since it was read.
    pub fn replace(&self, record: &CollectionsRecord) -> TxnRequest {
        let read_version = self.record.as_ref().map_or(0, |it| it.mod_revision);
        let key = record_key(&self.prefix);
        let mut write = put_if_unchanged(key, record.encode().into(), read_version);
        let moved_to = record.moved_to.clone().unwrap_or_default();
        (write.success).push(put(listing_key(&self.prefix), moved_to.into()));
        write
    }

    /// The same, and in the same revision `from` is retired, whose record is `left`.
    pub fn move_here(
        &self,
        record: &CollectionsRecord,
        from: &Self,
        left: CollectionsRecord,
    ) -> TxnRequest {
        let mut both = self.replace(record);
        let retiring = from.replace(&left.moved_to(&self.prefix));
        both.compare.extend(retiring.compare);
        both.success.extend(retiring.success);
        both
    }

    /// Fails if caches of 0.5.0 have given one of `catalog`'s names another meaning.
    pub(super) fn check_upgrade(&self, catalog: &Catalog) -> Result<(), NotRecorded> {
        let implied = self.implied(catalog);
        let mut own = catalog.meanings(&self.tenant).into_iter();
        match own.find(|it| implied.text_of(it).is_some_and(|text| text != it.text)) {
            Some(changed) => Err(NotRecorded::ChangedInUpgrade(changed.name)),
            None => Ok(()),
        }
    }

    /// The transaction that gives the prefix its first record, with the collections of `catalog`.
    ///
    /// Another prefix than the tenant's own gets one only in place of that, which must be unused.
    /// That is retired in the same revision, since its caches may be serving its empty lists.
    pub async fn create(
        &self,
        store: &impl ReadKeys,
        catalog: &Catalog,
    ) -> Result<TxnRequest, NotRecorded> {
        let implied = self.implied(catalog);
        let record = implied.clone().changed_to(catalog, &self.tenant);
        let record = record.of_tenant(&self.tenant);
        let second_beside = |first: &str| NotRecorded::SecondPrefix {
            prefix: self.prefix.clone(),
            first: first.into(),
        };
        if self.is_foreign_to_tenant(store).await? {
            return Err(second_beside(&self.tenant));
        } else if self.prefix == self.tenant || self.is_listed {
            return Ok(self.replace(&record));
        }
        let first = Self::read(store, &self.tenant, &self.tenant).await?;
        match first.record().map(|it| it.ok().and_then(|it| it.moved_to)) {
            Some(Some(to)) if to == self.prefix => return Ok(self.replace(&record.renewed())),
            Some(to) => return Err(second_beside(to.as_ref().unwrap_or(&self.tenant))),
            None => {}
        }
        let was_agreed = names_prefix(&implied, catalog, &self.tenant);
        if !was_agreed && (first.is_listed || self.is_tenants_prefix_used(store).await?) {
            return Err(second_beside(&self.tenant));
        }
        let name = self.prefix.trim_end_matches('/').replace('/', "_");
        let gateways_of_0_5 = get_if_allowed(store, format!("tidemark_defaults{name}"));
        let record = match was_agreed || gateways_of_0_5.await?.is_some() {
            true => record,
            false => record.claimed(),
        };
        Ok(self.move_here(&record, &first, CollectionsRecord::default()))
    }

    /// Whether one of the default collections under the tenant's own prefix has a key, or would
    /// have this prefix's record for one.
    async fn is_tenants_prefix_used(&self, store: &impl ReadKeys) -> Result<bool, Status> {
        let defaults = Catalog::new(&self.tenant, "").expect("they are valid under any prefix");
        let own_key = record_key(&self.prefix);
        if defaults.collection_of(own_key.as_bytes()).is_some() {
            return Ok(true);
        }
        has_default_objects(store, &self.tenant).await
    }
}

/// Whether one of the default collections under `prefix` has a key.
pub(super) async fn has_default_objects(
    store: &impl ReadKeys,
    prefix: &str,
) -> Result<bool, Status> {
    let defaults = Catalog::new(prefix, "").expect("they are valid under any prefix");
    let firsts = defaults.collections().iter().map(|collection| {
        let (key, range_end) = KeyRange::prefix(collection.prefix.as_bytes()).to_etcd();
        store.range(RangeRequest {
            key,
            range_end,
            limit: 1,
            keys_only: true,
            ..RangeRequest::default()
        })
    });
    let firsts = futures::future::try_join_all(firsts).await?;
    Ok(firsts.iter().any(|it| !it.kvs.is_empty()))
}

/// Whether `implied` says that a collection lies where `catalog` has it, which is not under `tenant`.
/// The record of 0.5.0 names the prefix in that way.
pub(super) fn names_prefix(implied: &CollectionsRecord, catalog: &Catalog, tenant: &str) -> bool {
    let mut own = catalog.meanings(tenant).into_iter();
    own.any(|it| it.is_of_collection() && implied.admits(&it))
}

/// The transaction that writes `key` if its `mod_revision` is still this one, which is zero if it has none.
fn put_if_unchanged(key: String, value: Bytes, mod_revision: i64) -> TxnRequest {
    let unchanged = Compare {
        key: key.clone().into(),
        target: CompareTarget::Mod.into(),
        result: CompareResult::Equal.into(),
        target_union: Some(TargetUnion::ModRevision(mod_revision)),
        ..Compare::default()
    };
    TxnRequest {
        compare: vec![unchanged],
        success: vec![put(key, value)],
        failure: Vec::new(),
    }
}

fn put(key: String, value: Bytes) -> RequestOp {
    RequestOp {
        request: Some(RequestPut(PutRequest {
            key: key.into(),
            value,
            ..PutRequest::default()
        })),
    }
}

async fn get(store: &impl ReadKeys, key: String) -> Result<Option<KeyValue>, Status> {
    let request = RangeRequest {
        key: key.into(),
        ..RangeRequest::default()
    };
    Ok(store.range(request).await?.kvs.pop())
}

/// etcd may let a cache touch only the keys under its prefix. It has then written no other either.
pub async fn get_if_allowed(
    store: &impl ReadKeys,
    key: String,
) -> Result<Option<KeyValue>, Status> {
    match get(store, key).await {
        Err(why) if why.code() == Code::PermissionDenied => Ok(None),
        answer => answer,
    }
}
