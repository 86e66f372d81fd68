//! The answer to a write that has succeeded.

use serde_json::json;
use tidemark_history::Revision;

use super::stored::serialize;
use super::{Effect, Outcome, Write, WriteVerb, events, text};
use crate::format::{Encoding, Shape};

/// The built-in kinds whose deletion Kubernetes answers with the object, and not with a Status.
/// Generated clients decode just that type.
const RETURNED_WHEN_DELETED: &str = "CSIDriver CSINode DeviceClass DeviceTaintRule PersistentVolume \
    PersistentVolumeClaim Pod PodTemplate ResourceClaim ResourceClaimTemplate ResourceQuota \
    ResourceSlice Service ServiceAccount StorageClass VolumeAttachment VolumeAttributesClass";

impl Write {
    fn returns_deleted_object(&self) -> bool {
        let mut kinds = RETURNED_WHEN_DELETED.split(' ');
        !self.collection.is_custom && kinds.any(|it| it == self.collection.kind)
    }

    /// The body of the answer, and its encoding. `revision` is that of the write, if the store made one.
    pub fn answer(&self, outcome: Outcome, revision: Option<Revision>) -> (Vec<u8>, Encoding) {
        let Outcome {
            mut object, effect, ..
        } = outcome;
        if let (Effect::Put, Some(revision)) = (effect, revision) {
            object["metadata"]["resourceVersion"] = revision.to_string().into();
        }
        if (self.verb, effect) == (WriteVerb::Delete, Effect::Delete)
            && !self.returns_deleted_object()
        {
            let details = [
                ("name", &*self.name),
                ("group", &self.collection.group),
                ("kind", &self.collection.plural),
                ("uid", text(&object, "uid")),
            ];
            let details =
                serde_json::Value::from_iter(details.into_iter().filter(|(_, it)| !it.is_empty()));
            object = json!({"kind": "Status", "apiVersion": "v1", "metadata": {}, "status": "Success", "details": details});
        } else if self.format.shape == Shape::Metadata {
            let metadata = object["metadata"].take();
            object = json!({"kind": "PartialObjectMetadata", "apiVersion": "meta.k8s.io/v1", "metadata": metadata});
        } else if self.uses_events_api {
            events::to_events_api(&mut object);
        }
        // The write is done, so this may not fail. Clients go by the answer's `Content-Type`.
        match serialize(&object, self.format.encoding) {
            Ok(body) => (body, self.format.encoding),
            Err(_) => (object.to_string().into_bytes(), Encoding::Json),
        }
    }
}
