//! What a client certificate allows its holder to write.

use std::sync::Arc;

use serde_json::Value;
use tidemark_kube::write::Write;
use tidemark_kube::{Collection, Denied, OwnerWrites, Status, Subresource, decode};
use tidemark_net::Caller;

use crate::http::rights::{DENIED_BY_FILE, not_its_own};

/// What is left to check once the stored object is known.
#[derive(Clone)]
pub enum WriteRights {
    /// Nothing.
    Collection,
    /// That it is this node's, and stays so.
    OwnObjects(Caller, Arc<Collection>),
}

impl WriteRights {
    /// Called before the body is read.
    pub fn of(caller: &Caller, write: &Write) -> Result<Self, Status> {
        let (collection, declared) = (&write.collection, &write.collection.write_rights);
        let is_listed =
            (declared.writers.as_ref()).is_none_or(|all| all.iter().any(|it| it == caller.name()));
        let why = match caller.node() {
            _ if collection.secret && !caller.may_read_secrets() => "lacks the grant for secrets",
            _ if collection.denied == Denied::Everybody => DENIED_BY_FILE,
            None if !caller.may_write() => "is not a writer",
            None if is_listed || caller.is_admin() => return Ok(Self::Collection),
            None => "is not among the collection's writers",
            Some(_) if collection.denied == Denied::Nodes => DENIED_BY_FILE,
            Some(_) if write.list_query.is_some() => {
                "is a node, and may delete only one object at a time"
            }
            Some(_) => match declared.owner {
                OwnerWrites::None => "is a node, and the collection has no owner-writes",
                OwnerWrites::Status if write.subresource != Some(Subresource::Status) => {
                    "may write only the /status of its own objects"
                }
                OwnerWrites::Status | OwnerWrites::All => {
                    return Ok(Self::OwnObjects(caller.clone(), collection.clone()));
                }
            },
        };
        Err(Status::forbidden(
            collection,
            &format!("{} {why}", caller.name()),
        ))
    }

    /// Whether they are a node's, to nothing but the status of its objects.
    pub fn are_limited_to_status(&self) -> bool {
        matches!(self, Self::OwnObjects(_, it) if it.write_rights.owner == OwnerWrites::Status)
    }

    /// Called with each version that is found, before any answer could give it away. It is `None` if
    /// the key has no value, or an unreadable one. A create does not call this.
    pub fn check_stored(&self, key: &[u8], stored: Option<&Value>) -> Result<(), Status> {
        let Self::OwnObjects(node, collection) = self else {
            return Ok(());
        };
        check_namespace(node, collection, key)?;
        // It may hear that an object is missing wherever a get would tell it so.
        match owns(node, collection, key, stored) || (stored.is_none() && collection.shared) {
            true => Ok(()),
            false => Err(not_its_own(node, collection)),
        }
    }

    /// Called with what is to replace a version that has passed [`Self::check_stored`], in the transaction
    /// that compares that very version. `new` is `None` for a delete.
    pub fn check_new(&self, key: &[u8], new: Option<&Value>) -> Result<(), Status> {
        let Self::OwnObjects(node, collection) = self else {
            return Ok(());
        };
        check_namespace(node, collection, key)?;
        if new.is_none() || owns(node, collection, key, new) {
            return Ok(());
        }
        let owner = collection.owner_field().unwrap_or_default();
        let holder = if holds_leases(collection) {
            " and spec.holderIdentity"
        } else {
            ""
        };
        let why = format!(
            "{} may write only objects with its own name in {owner}{holder}",
            node.name()
        );
        Err(Status::forbidden(collection, &why))
    }
}

fn check_namespace(node: &Caller, collection: &Collection, key: &[u8]) -> Result<(), Status> {
    let namespace = collection.name_of(key).namespace;
    match &collection.write_rights.owner_namespaces {
        Some(allowed) if allowed.iter().all(|it| it.as_bytes() != namespace) => {
            let why = format!(
                "{} may write only in the namespaces {allowed:?}",
                node.name()
            );
            Err(Status::forbidden(collection, &why))
        }
        _ => Ok(()),
    }
}

/// It decodes the object as readers do, so that both find the same owner.
fn owns(caller: &Caller, collection: &Collection, key: &[u8], object: Option<&Value>) -> bool {
    let node = caller.node().expect("only a node has objects of its own");
    // A node that is named like a controller must not get that one's lease, even once it is released.
    let holder = object.map_or(&Value::Null, |it| &it["spec"]["holderIdentity"]);
    if holds_leases(collection) && !(holder.is_null() || holder == node || holder == caller.name())
    {
        return false;
    }
    let value = match object {
        _ if !collection.has_owner_in_value() => "{}".into(),
        Some(object) => object.to_string(),
        None => return false,
    };
    decode(collection, value.as_bytes()).owner(collection, key) == Some(node.as_bytes())
}

fn holds_leases(collection: &Collection) -> bool {
    (&*collection.group, &*collection.kind) == ("coordination.k8s.io", "Lease")
}
