//! The answer to a write that has succeeded.

use serde_json::json;
use tidemark_history::Revision;

use super::scale::scale_of;
use super::stored::serialize_answer;
use super::{Effect, Outcome, Write, WriteVerb, events, text};
use crate::format::{Encoding, Shape};
use crate::request::Subresource;

/// The built-in kinds whose deletion Kubernetes answers with the object, and not with a Status.
/// Generated clients decode just that type.
const RETURNED_WHEN_DELETED: &str = "CSIDriver CSINode DeviceClass DeviceTaintRule PersistentVolume \
    PersistentVolumeClaim Pod PodTemplate ResourceClaim ResourceClaimTemplate ResourceQuota \
    ResourceSlice Service ServiceAccount StorageClass VolumeAttachment VolumeAttributesClass";

impl Write {
    /// The body of the answer, and its encoding. `revision` is that of the write, if the store made one.
    pub fn answer(&self, outcome: Outcome, revision: Option<Revision>) -> (Vec<u8>, Encoding) {
        let Outcome {
            mut object, effect, ..
        } = outcome;
        let mut format = self.format;
        if let (Effect::Put, Some(revision)) = (effect, revision) {
            object["metadata"]["resourceVersion"] = revision.to_string().into();
        }
        if (self.verb, effect) == (WriteVerb::Delete, Effect::Delete)
            && !self.collection.is_one_of(RETURNED_WHEN_DELETED)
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
            format.shape = Shape::Object;
        } else if self.subresource == Some(Subresource::Scale) {
            object = scale_of(&object).expect("it had one before, and only its replicas changed");
        } else if self.uses_events_api {
            events::to_events_api(&mut object);
        }
        serialize_answer(object, format)
    }
}
