//! What a client certificate allows its holder to write: the same as at the etcd port.

use serde_json::Value;
use tidemark_kube::write::Write;
use tidemark_kube::{Denied, Status};
use tidemark_net::Caller;

/// What is left to check once the stored object is known.
pub struct WriteRights;

impl WriteRights {
    /// Called before the body is read.
    pub fn of(caller: &Caller, write: &Write) -> Result<Self, Status> {
        let why = match &write.collection {
            _ if !caller.may_write() => "is not a writer",
            it if it.secret && !caller.may_read_secrets() => "lacks the grant for secrets",
            it if it.denied == Denied::Everybody => {
                "is given no such right by this cache's --collections"
            }
            _ => return Ok(Self),
        };
        Err(Status::forbidden(
            &write.collection,
            &format!("{} {why}", caller.name()),
        ))
    }

    /// Called with each version that is found, before any answer could give it away. It is `None` if
    /// the key has no value, or an unreadable one. A create does not call this.
    pub fn check_stored(&self, _key: &[u8], _stored: Option<&Value>) -> Result<(), Status> {
        Ok(())
    }

    /// Called with the very version that the transaction compares. `stored` is `None` for a create, and
    /// `new` for every delete.
    pub fn check_change(
        &self,
        _key: &[u8],
        _stored: Option<&Value>,
        _new: Option<&Value>,
    ) -> Result<(), Status> {
        Ok(())
    }
}
