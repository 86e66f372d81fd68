//! What a create, an update and a delete do to an object. Of several refusals, a request gets the one
//! that kube-apiserver would give.

use std::time::{Duration, UNIX_EPOCH};

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde_json::Value;

use super::body::MAX_WARNINGS;
use super::metadata::{self, elements};
use super::stored::{conform, set_type};
use super::{
    Body, Change, Effect, FieldValidation, Outcome, WriteVerb, events, set, text, validate,
};
use crate::field_error::FieldError;
use crate::status::Status;

/// Controllers search for these words.
pub(super) const MODIFIED: &str =
    "the object has been modified; please apply your changes to the latest version and try again";

impl Change {
    /// What it makes of the `stored` object, `now` seconds after the Unix epoch.
    pub fn apply(&self, stored: Option<&Value>, now: i64) -> Result<Outcome, Status> {
        let old = || stored.ok_or_else(|| Status::not_found(&self.write.collection, &self.key()));
        let (mut object, mut warnings);
        let effect = match &self.body {
            Body::Object(sent) => {
                let is_create = self.write.verb == WriteVerb::Create;
                object = sent.clone();
                warnings = self
                    .normalize(&mut object, stored.filter(|_| !is_create))
                    .map_err(|why| {
                        let kind = &self.write.collection.kind;
                        Status::bad_request(format!(
                            "the object cannot be handled as a {kind}: {why}"
                        ))
                    })?;
                self.place(&mut object)?;
                match is_create {
                    true => self.create(&mut object, stored, now)?,
                    false => {
                        self.require_same("uid", object["metadata"].get("uid"), old()?)?;
                        self.update(&mut object, old()?)?
                    }
                }
            }
            Body::Patch(patch) => {
                object = old()?.clone();
                if self.write.uses_events_api {
                    events::to_events_api(&mut object);
                }
                object = patch.apply(object)?;
                warnings = (self.normalize(&mut object, stored))
                    .map_err(|why| self.invalid(vec![FieldError::invalid("patch", "", why)]))?;
                self.place(&mut object)?;
                self.update(&mut object, old()?)?
            }
            Body::Preconditions(wanted) => {
                (object, warnings) = (old()?.clone(), Vec::new());
                for member in ["uid", "resourceVersion"] {
                    self.require_same(member, wanted.get(member), &object)?;
                }
                delete(&mut object["metadata"], now)
            }
        };
        if self.write.field_validation == FieldValidation::Ignore {
            warnings.clear();
        }
        Ok(Outcome {
            effect,
            object,
            warnings,
        })
    }

    /// Gives the client's object the form in which it is stored. Returns the warnings.
    fn normalize(&self, object: &mut Value, stored: Option<&Value>) -> Result<Vec<String>, String> {
        let collection = &*self.write.collection;
        if !object.is_object() {
            return Err("it is not an object".into());
        }
        if self.write.uses_events_api {
            events::from_events_api(object);
        }
        for (member, expected) in [
            ("apiVersion", &collection.api_version),
            ("kind", &collection.kind),
        ] {
            let given = &object[member];
            let is_implied = !collection.is_custom && (given.is_null() || given == "");
            // As in kube-apiserver, this one is refused later, among the invalid fields.
            let is_other_kind = collection.is_custom && member == "kind" && given.is_string();
            if given != expected && !is_implied && !is_other_kind {
                return Err(format!(
                    "its {member} is {:.64}, and must be {expected:?}",
                    given.to_string()
                ));
            }
        }
        let mut unknown = conform(collection, object, stored).map_err(|why| why.to_string())?;
        if !collection.is_custom {
            set_type(collection, object);
        }
        unknown.extend(validate::normalize(collection, object));
        if (&*collection.api_version, &*collection.kind) == ("v1", "Secret") {
            merge_string_data(object);
        }
        let duplicates = self
            .duplicates
            .iter()
            .map(|it| format!("duplicate field \"{it}\""));
        let unknown = unknown
            .iter()
            .map(|it| format!("unknown field \"{it:.256}\""));
        let warnings = Vec::from_iter(duplicates.chain(unknown).take(MAX_WARNINGS));
        match self.write.field_validation {
            FieldValidation::Strict if !warnings.is_empty() => {
                Err(format!("strict decoding error: {}", warnings.join(", ")))
            }
            _ => Ok(warnings),
        }
    }

    /// Makes `object` name the namespace and the name of its key, unless it names others.
    fn place(&self, object: &mut Value) -> Result<(), Status> {
        let (namespace, name) = (&*self.write.namespace, &*self.write.name);
        if !namespace.is_empty() && !["", namespace].contains(&text(object, "namespace")) {
            return Err(Status::bad_request(
                "the namespace of the provided object does not match the namespace sent on the request",
            ));
        }
        if self.write.verb != WriteVerb::Create && text(object, "name") != name {
            return Err(Status::bad_request(format!(
                "the name of the object ({:.256}) does not match the name on the URL ({name})",
                text(object, "name")
            )));
        }
        object["metadata"]["name"] = name.into();
        set(
            &mut object["metadata"],
            "namespace",
            (!namespace.is_empty()).then(|| namespace.into()),
        );
        Ok(())
    }

    fn create(
        &self,
        object: &mut Value,
        stored: Option<&Value>,
        now: i64,
    ) -> Result<Effect, Status> {
        let (collection, name) = (&*self.write.collection, &self.write.name);
        // A node registers with its capacity.
        if collection.has_status && (&*collection.api_version, &*collection.kind) != ("v1", "Node")
        {
            set(object, "status", None);
        }
        let metadata = &mut object["metadata"];
        for member in [
            "deletionTimestamp",
            "deletionGracePeriodSeconds",
            "selfLink",
        ] {
            set(metadata, member, None);
        }
        for (member, value) in first_metadata(self.random, now) {
            metadata[member] = value;
        }
        self.require_valid(metadata::check_new(collection, object), object, None)?;
        let revision = text(object, "resourceVersion").parse::<u64>();
        if revision.is_ok_and(|it| it > 0) && !self.write.is_dry_run {
            // kube-apiserver notices this only as it stores the object, and so gives this code.
            return Err(Status::new(
                500,
                "",
                "resourceVersion should not be set on objects to be created",
            ));
        }
        let Some(stored) = stored else {
            return Ok(Effect::Put);
        };
        let state = if is_being_deleted(&stored["metadata"]) {
            "object is being deleted: "
        } else {
            ""
        };
        let message = format!("{state}{} {name:?} already exists", collection.resource());
        Err(Status::new(409, "AlreadyExists", message).about(collection, name))
    }

    fn update(&self, object: &mut Value, old: &Value) -> Result<Effect, Status> {
        self.require_current(text(object, "resourceVersion"), old)?;
        if self.write.is_status {
            let status = object.get_mut("status").map(Value::take);
            object.clone_from(old);
            set(object, "status", status);
        } else {
            if self.write.collection.has_status {
                set(object, "status", old.get("status").cloned());
            }
            let has_changed = !contents(object).eq(contents(old));
            keep_servers_metadata(&mut object["metadata"], &old["metadata"]);
            if has_changed {
                raise_generation(&mut object["metadata"]);
            }
        }
        self.require_valid(metadata::check_update(object, old), object, Some(old))?;
        Ok(match object == old {
            _ if is_released(object, old) => Effect::Delete,
            true => Effect::Nothing,
            false => Effect::Put,
        })
    }

    /// Fails unless an update that names the `given` version may replace `old`.
    fn require_current(&self, given: &str, old: &Value) -> Result<(), Status> {
        let collection = &*self.write.collection;
        let invalid = |why| {
            Err(self.invalid(vec![FieldError::invalid(
                "metadata.resourceVersion",
                given,
                why,
            )]))
        };
        match if given.is_empty() {
            Ok(0)
        } else {
            given.parse::<u64>()
        } {
            // Kubernetes lets most of its own kinds be replaced unseen, and programs rely on that.
            Ok(0) if !collection.is_custom && collection.kind != "Lease" => Ok(()),
            Ok(0) => invalid("must be specified for an update"),
            Err(_) => invalid("must be a whole number"),
            given if given == text(old, "resourceVersion").parse() => Ok(()),
            Ok(_) => Err(Status::conflict(collection, &self.write.name, MODIFIED)),
        }
    }

    fn require_same(
        &self,
        member: &str,
        wanted: Option<&Value>,
        old: &Value,
    ) -> Result<(), Status> {
        let actual = text(old, member);
        match wanted.and_then(Value::as_str).filter(|it| *it != actual) {
            None => Ok(()),
            Some(wanted) => {
                let why =
                    format!("Precondition failed: the {member} is {actual:?}, and not {wanted:?}");
                Err(Status::conflict(
                    &self.write.collection,
                    &self.write.name,
                    &why,
                ))
            }
        }
    }

    fn require_valid(
        &self,
        mut errors: Vec<FieldError>,
        object: &Value,
        old: Option<&Value>,
    ) -> Result<(), Status> {
        let kind = &self.write.collection.kind;
        if object["kind"] != *kind {
            let why = format!("must be {kind}");
            errors.push(FieldError::invalid("kind", object["kind"].clone(), why));
        }
        errors.extend(validate::validate(&self.write.collection, object, old));
        match errors.is_empty() {
            true => Ok(()),
            false => Err(self.invalid(errors)),
        }
    }

    fn invalid(&self, errors: Vec<FieldError>) -> Status {
        Status::invalid_object(&self.write.collection, &self.write.name, errors)
    }
}

/// What the server gives a new object.
pub(super) fn first_metadata(random: u128, now: i64) -> [(&'static str, Value); 3] {
    let uid = uuid::Builder::from_random_bytes(random.to_le_bytes()).into_uuid();
    [
        ("uid", uid.to_string().into()),
        ("creationTimestamp", timestamp(now)),
        ("generation", 1.into()),
    ]
}

/// Whether replacing `old` by `object` completes its deletion.
pub(super) fn is_released(object: &Value, old: &Value) -> bool {
    // Only what has been moved here from Kubernetes can have a grace period left.
    let has_grace = old["metadata"]["deletionGracePeriodSeconds"].as_i64() > Some(0);
    is_being_deleted(&old["metadata"]) && !has_finalizers(&object["metadata"]) && !has_grace
}

/// An object with finalizers is only marked. The update that takes away the last one deletes it.
fn delete(metadata: &mut Value, now: i64) -> Effect {
    if !has_finalizers(metadata) {
        return Effect::Delete;
    }
    if !is_being_deleted(metadata) {
        metadata["deletionTimestamp"] = timestamp(now);
        raise_generation(metadata);
    } else if metadata["deletionGracePeriodSeconds"] == 0 {
        return Effect::Nothing;
    }
    metadata["deletionGracePeriodSeconds"] = 0.into();
    Effect::Put
}

/// Puts back what no client can change. Some attempts are left in, to be refused.
pub(super) fn keep_servers_metadata(new: &mut Value, old: &Value) {
    for (member, is_kept) in [
        ("resourceVersion", true),
        ("generation", true),
        ("creationTimestamp", true),
        ("deletionTimestamp", is_being_deleted(old)),
        ("uid", new["uid"].is_null()),
        (
            "deletionGracePeriodSeconds",
            new["deletionGracePeriodSeconds"].is_null(),
        ),
    ] {
        if is_kept {
            set(new, member, old.get(member).cloned());
        }
    }
}

/// All but the metadata.
pub(super) fn contents(object: &Value) -> impl Iterator<Item = (&String, &Value)> {
    (object.as_object().into_iter().flatten()).filter(|(name, _)| *name != "metadata")
}

pub(super) fn raise_generation(metadata: &mut Value) {
    metadata["generation"] = metadata["generation"]
        .as_i64()
        .unwrap_or(0)
        .saturating_add(1)
        .into();
}

fn is_being_deleted(metadata: &Value) -> bool {
    !metadata["deletionTimestamp"].is_null()
}

fn has_finalizers(metadata: &Value) -> bool {
    elements(&metadata["finalizers"]).next().is_some()
}

fn timestamp(now: i64) -> Value {
    let time = UNIX_EPOCH + Duration::from_secs(now.unsigned_abs());
    humantime::format_rfc3339_seconds(time).to_string().into()
}

/// A Secret's `stringData` is only a way to write its `data`.
fn merge_string_data(secret: &mut Value) {
    let plain = secret
        .as_object_mut()
        .and_then(|it| it.remove("stringData"));
    for (name, text) in plain.iter().filter_map(Value::as_object).flatten() {
        secret["data"][name] = STANDARD.encode(text.as_str().unwrap_or_default()).into();
    }
}
