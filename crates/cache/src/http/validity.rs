//! Checks a client's revision against the [`Validity`] of its read, and words the refusal.

use std::convert::Infallible;

use futures::FutureExt;
use tidemark_history::Revision;
use tidemark_kube::{Expiry, Status};
use tidemark_mirror::Admission;
use tidemark_mirror::source::Age;
use tidemark_replica::{CheckedRevision, InvalidRevision, Validity, Verdict};

use super::Call;

impl Call {
    /// Call before fetching a view of any age. etcd may have been restored, and only a later probe shows
    /// so. Until then, a revision that a client names or is given may mean another state at other caches.
    pub async fn hear_of_restores(&self) -> Result<(), Status> {
        if !self.api.store.names_histories() {
            // The mirror's own, which need not wait for kube-apiserver. Boxed, because all reads
            // would pay for its size.
            Box::pin(self.ask(self.api.source.position(Age::Fresh))).await?;
        }
        Ok(())
    }

    /// Which revisions this read may go on from. A mere election of etcd can delay the check of a new
    /// connection, so this waits for that.
    pub async fn validity(&self) -> Result<Validity, Status> {
        let of_read = |of_store| Validity {
            defined_since: match self.definitions.admit(&self.read) {
                Admission::Since(revision) => revision,
                Admission::OnceRecorded | Admission::Never => Revision(i64::MAX),
            },
            ..of_store
        };
        // With only the Kubernetes API, a kind whose revisions go back starts over by itself.
        let Some(mirror) = self.api.store.mirror() else {
            return Ok(of_read(Validity::default()));
        };
        match mirror.validity() {
            known if known.verdict != Verdict::Unchecked => return Ok(of_read(known)),
            _ => {}
        }
        let checking = mirror.wait_for_restore_check();
        self.hold(checking.map(Ok::<_, Infallible>)).await?;
        Ok(of_read(mirror.validity()))
    }

    pub async fn check(&self, revision: Revision) -> Result<CheckedRevision, Status> {
        let checked = self.validity().await?.check(revision);
        checked.map_err(|why| self.invalid(revision, why))
    }

    /// The answer to a client that may not go on from `revision`.
    pub fn invalid(&self, revision: Revision, why: InvalidRevision) -> Status {
        match why {
            _ if why.is_temporary() => self.retry_later(why.explanation()),
            InvalidRevision::Redefined => Status::expired(
                Expiry::Redefined,
                format!(
                    "too old resource version: {revision} may have been served under another definition of {}",
                    self.read.collection().resource()
                ),
            ),
            _ => Status::expired(
                Expiry::OtherHistory,
                format!("too old resource version: {}", why.explanation()),
            ),
        }
    }
}
