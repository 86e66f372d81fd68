//! What a create, an update and a delete do to an object. Of several refusals, a request gets the one
//! that kube-apiserver would give.

use std::time::{Duration, UNIX_EPOCH};

use serde_json::{Value, json};
use tidemark_history::Revision;

use super::budget::{Budget, MAX_BUDGET, check_object_size, is_over_budget, size_of_value};
use super::metadata::{self, elements};
use super::normalize::is_kind;
use super::stored::{Stored, conform, encode, encoding_of};
use super::{
    Access, Body, Change, Effect, MAX_BODY_BYTES, Outcome, WriteVerb, events, set, text, validate,
};
use crate::field_error::FieldError;
use crate::request::Subresource;
use crate::schema::is_same_except;
use crate::status::Status;

/// Controllers search for these words.
const MODIFIED: &str =
    "the object has been modified; please apply your changes to the latest version and try again";
/// The most that marking an object for deletion adds to it.
pub const DELETION_MARK_BYTES: usize = 128;
/// The budget for the body of a patch that removes finalizers.
const RELEASE_PATCH_SIZE: usize = 64 << 10;

impl Outcome {
    /// Whether its object has to grow by [`DELETION_MARK_BYTES`] before it can be deleted.
    pub fn needs_room_for_mark(&self) -> bool {
        needs_room_for_mark(&self.object["metadata"])
    }
}

impl Change {
    /// What it makes of the `version` that its key holds, `now` seconds after the Unix epoch.
    pub fn apply(&self, version: Option<(&[u8], Revision)>, now: i64) -> Result<Outcome, Status> {
        self.apply_if(version, now, |_| Ok(()))
    }

    /// The same for a writer whose rights depend on the object.
    pub fn apply_if(
        &self,
        version: Option<(&[u8], Revision)>,
        now: i64,
        authorize: impl Fn(Access) -> Result<(), Status>,
    ) -> Result<Outcome, Status> {
        let budget = &mut self.budget.clone();
        let stored = match self.write.verb {
            // It is refused whatever the key holds, which its caller may have no right to hear.
            WriteVerb::Create => version.map(|it| self.load(it, budget).unwrap_or_default()),
            _ => match version.map(|it| self.load(it, budget)).transpose() {
                // A larger budget will show whose object it is.
                Err(why) if is_over_budget(&why) && self.write.budget < MAX_BUDGET => {
                    return Err(why);
                }
                stored => {
                    let found = stored.iter().flatten().next();
                    authorize(Access::Stored(found.map(|it| &it.object)))?;
                    stored?
                }
            },
        };
        let (mut object, warnings) = match self.write.subresource {
            Some(Subresource::Scale) => self.scaled_object(stored.as_ref(), budget)?,
            _ => self.requested_object(stored.as_ref(), budget)?,
        };
        let effect = self.effect_on(&mut object, stored.as_ref(), now, budget)?;
        let is_delete = self.write.verb == WriteVerb::Delete;
        authorize(Access::New(Some(&object).filter(|_| !is_delete)))?;
        let replaced = version.map(|(value, _)| value).zip(stored.as_ref());
        let value = (effect == Effect::Put).then(|| self.value_of(&mut object, replaced));
        Ok(Outcome {
            value: value.transpose()?,
            spent: self.write.budget - budget.0,
            is_new: stored.is_none(),
            effect,
            object,
            warnings,
        })
    }

    fn load(&self, version: (&[u8], Revision), budget: &mut Budget) -> Result<Stored, Status> {
        Stored::load_version(&self.write.collection, &self.key(), version, budget)
    }

    /// The object that the client asks for, and the warnings about it.
    pub(super) fn requested_object(
        &self,
        stored: Option<&Stored>,
        budget: &mut Budget,
    ) -> Result<(Value, Vec<String>), Status> {
        let mut object = match &self.body {
            Body::Object(sent) | Body::Whole(sent) => budget.copy(sent)?,
            Body::Patch(patch) => {
                let mut object = budget.copy(&self.require_stored(stored)?.object)?;
                if self.write.uses_events_api {
                    events::to_events_api(&mut object);
                }
                patch.apply(object, budget)?
            }
            Body::Preconditions(_) => {
                return Ok((
                    budget.copy(&self.require_stored(stored)?.object)?,
                    Vec::new(),
                ));
            }
        };
        let refuse = |why| match self.body {
            Body::Patch(_) => self.invalid(vec![FieldError::invalid("patch", "", why)]),
            _ => {
                let kind = &self.write.collection.kind;
                Status::bad_request(format!("the object cannot be handled as a {kind}: {why}"))
            }
        };
        let replaced = stored.filter(|_| self.write.verb != WriteVerb::Create);
        let warnings =
            (self.normalize(&mut object, replaced, budget)).map_err(|it| it.into_status(refuse))?;
        self.place(&mut object)?;
        Ok((object, warnings))
    }

    /// Adds the server's part to the requested `object`, and validates it.
    fn effect_on(
        &self,
        object: &mut Value,
        stored: Option<&Stored>,
        now: i64,
        budget: &mut Budget,
    ) -> Result<Effect, Status> {
        match &self.body {
            Body::Whole(_) => self.put_whole(object, stored, now, budget),
            Body::Object(_) if self.write.verb == WriteVerb::Create => {
                self.create(object, stored, now, budget)
            }
            Body::Object(_) if stored.is_none() && self.creates_what_is_missing() => {
                // A uid names the very object that the client has seen, and that is gone.
                self.require_same("uid", object["metadata"].get("uid"), &Value::Null)?;
                // So does a version. kube-apiserver ignores that, but all its objects have a uid.
                if self.named_version(object)? > 0 {
                    let (collection, name) = (&self.write.collection, &self.write.name);
                    let why = "the object has been deleted: to create it again, leave out its resourceVersion";
                    return Err(Status::conflict(collection, name, why));
                }
                set(&mut object["metadata"], "resourceVersion", None);
                self.create(object, None, now, budget)
            }
            Body::Object(_) => {
                let stored = self.require_stored(stored)?;
                self.require_same("uid", object["metadata"].get("uid"), &stored.object)?;
                self.update(object, stored, budget)
            }
            Body::Patch(_) => self.update(object, self.require_stored(stored)?, budget),
            Body::Preconditions(wanted) => {
                for member in ["uid", "resourceVersion"] {
                    self.require_same(member, wanted.get(member), object)?;
                }
                self.require_no_orphans()?;
                let effect = delete(&mut object["metadata"], now);
                if effect == Effect::Put {
                    // No object is marked whose finalizers no patch could afford to remove. Such a
                    // patch also makes a copy of what has a Go type.
                    let typed = match self.write.collection.message {
                        Some(_) => &*object,
                        None => &object["metadata"],
                    };
                    budget
                        .clone()
                        .spend(size_of_value(typed) + RELEASE_PATCH_SIZE)?;
                }
                Ok(effect)
            }
        }
    }

    fn creates_what_is_missing(&self) -> bool {
        self.write.subresource.is_none() && self.write.collection.is_created_by_update()
    }

    /// A garbage collector would delete the dependents that Kubernetes keeps.
    fn require_no_orphans(&self) -> Result<(), Status> {
        let collection = &self.write.collection;
        if self.write.asks_for_background || !collection.orphans_by_default() {
            return Ok(());
        }
        Err(Status::bad_request(format!(
            "Kubernetes' default for {} is propagationPolicy=Orphan, which is not supported: send propagationPolicy=Background, after removing the ownerReferences of any dependents that are to stay",
            collection.resource()
        )))
    }

    /// The bytes to store for `object`.
    fn value_of(
        &self,
        object: &mut Value,
        replaced: Option<(&[u8], &Stored)>,
    ) -> Result<Vec<u8>, Status> {
        let (replaced, stored) = replaced.unzip();
        if let Some(Err(why)) = stored.map(|it| it.inexact.require_none_in(object)) {
            let why = format!("{why}: replace that value too, or write the object over etcd v3");
            return Err(self.invalid(vec![FieldError::forbidden("object", &why)]));
        }
        let kept = replaced.filter(|_| !self.is_whole());
        let encoding = kept.map_or(self.encoding(), encoding_of);
        let (collection, replaced) = (&self.write.collection, replaced.unwrap_or_default());
        let value = encode(collection, &self.key(), object, encoding, replaced)?;
        if !is_being_deleted(&object["metadata"]) {
            check_object_size(size_of_value(object))?;
        }
        let most = MAX_BODY_BYTES - DELETION_MARK_BYTES;
        if value.len() > most && needs_room_for_mark(&object["metadata"]) {
            let why = format!("an object with finalizers may have at most {most} bytes");
            return Err(Status::too_large(why));
        }
        Ok(value)
    }

    pub(super) fn require_stored<'a>(
        &self,
        stored: Option<&'a Stored>,
    ) -> Result<&'a Stored, Status> {
        stored.ok_or_else(|| Status::not_found(&self.write.collection, &self.key()))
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
        stored: Option<&Stored>,
        now: i64,
        budget: &mut Budget,
    ) -> Result<Effect, Status> {
        let (collection, name) = (&*self.write.collection, &self.write.name);
        // A node registers with its capacity.
        if collection.has_status && !is_kind(collection, "v1", "Node") {
            // An empty one has its Go form, as it will when a later write loads it.
            let mut empty = json!({});
            conform(collection, &mut empty, budget, &mut |_, _, _| false)
                .map_err(|it| it.into_status(Status::bad_request))?;
            set(object, "status", empty.get_mut("status").map(Value::take));
            // The status may have a default.
            validate::normalize(collection, object, None, budget)?;
        }
        self.add_defaults(object, None, budget)?;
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
        self.require_valid(
            metadata::check_new(collection, object),
            object,
            None,
            budget,
        )?;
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
        let state = if is_being_deleted(&stored.object["metadata"]) {
            "object is being deleted: "
        } else {
            ""
        };
        let message = format!("{state}{} {name:?} already exists", collection.resource());
        Err(Status::new(409, "AlreadyExists", message).about(collection, name))
    }

    fn update(
        &self,
        object: &mut Value,
        stored: &Stored,
        budget: &mut Budget,
    ) -> Result<Effect, Status> {
        self.require_current(object, &stored.object)?;
        let old = &stored.object;
        if self.write.subresource == Some(Subresource::Status) {
            let annotations = self.annotations_beside_status(object, old, budget)?;
            restore_members(object, old, |name| name != "status", budget)?;
            set(&mut object["metadata"], "annotations", annotations);
            self.add_defaults(object, Some(old), budget)?;
        } else {
            if self.write.collection.has_status && !self.is_whole() {
                restore_members(object, old, |name| name == "status", budget)?;
            }
            self.add_defaults(object, Some(old), budget)?;
            let has_changed = !is_same_except(object, old, &["metadata"]);
            keep_servers_metadata(&mut object["metadata"], &old["metadata"]);
            if has_changed {
                raise_generation(&mut object["metadata"]);
            }
        }
        let mut errors = metadata::check_update(object, old);
        errors.extend(validate::check_immutable(
            &self.write.collection,
            object,
            old,
        ));
        self.require_valid(errors, object, Some(old), budget)?;
        Ok(match *object == *old {
            _ if is_released(object, old) => Effect::Delete,
            true => Effect::Nothing,
            false => Effect::Put,
        })
    }

    /// The annotations that a write of `object` to `/status` leaves. Only a patch removes any, since
    /// programs may put a bare status there.
    fn annotations_beside_status(
        &self,
        object: &mut Value,
        old: &Value,
        budget: &mut Budget,
    ) -> Result<Option<Value>, Status> {
        let are_stored =
            self.write.collection.is_annotated_through_status() && !self.write.is_limited_to_status;
        let sent = object["metadata"].get_mut("annotations");
        let sent = sent.filter(|_| are_stored).map(Value::take);
        if are_stored && self.write.verb == WriteVerb::Patch {
            return Ok(sent);
        }
        let kept = old["metadata"].get("annotations").map(|it| budget.copy(it));
        Ok(match (kept.transpose()?, sent) {
            (Some(Value::Object(kept)), Some(Value::Object(sent))) => {
                Some(kept.into_iter().chain(sent).collect())
            }
            (kept, sent) => sent.or(kept),
        })
    }

    /// See [`super::whole`]. Like any put of etcd's, it makes a revision even if nothing has changed.
    fn put_whole(
        &self,
        object: &mut Value,
        stored: Option<&Stored>,
        now: i64,
        budget: &mut Budget,
    ) -> Result<Effect, Status> {
        let collection = &*self.write.collection;
        if let Some(stored) = stored {
            if self.update(object, stored, budget)? == Effect::Delete {
                return Ok(Effect::Delete);
            }
        } else if ["", "0"].contains(&text(object, "resourceVersion")) {
            self.add_defaults(object, None, budget)?;
            self.require_valid(
                metadata::check_new(collection, object),
                object,
                None,
                budget,
            )?;
        } else {
            return Err(Status::conflict(collection, &self.write.name, MODIFIED));
        }
        for (member, value) in first_metadata(self.random, now) {
            if object["metadata"][member].is_null() {
                object["metadata"][member] = value;
            }
        }
        Ok(Effect::Put)
    }

    /// Fails unless the version that `object` names lets it replace `old`.
    fn require_current(&self, object: &Value, old: &Value) -> Result<(), Status> {
        let collection = &*self.write.collection;
        match self.named_version(object)? {
            0 if collection.is_updated_unconditionally() || self.is_whole() => Ok(()),
            0 => Err(self.invalid_version(object, "must be specified for an update")),
            named if Ok(named) == text(old, "resourceVersion").parse() => Ok(()),
            _ => Err(Status::conflict(collection, &self.write.name, MODIFIED)),
        }
    }

    /// It is zero if `object` names none.
    fn named_version(&self, object: &Value) -> Result<u64, Status> {
        match text(object, "resourceVersion") {
            "" => Ok(0),
            named => {
                (named.parse()).map_err(|_| self.invalid_version(object, "must be a whole number"))
            }
        }
    }

    fn invalid_version(&self, object: &Value, why: &str) -> Status {
        let named = text(object, "resourceVersion");
        let error = FieldError::invalid("metadata.resourceVersion", named, why);
        self.invalid(vec![error])
    }

    pub(super) fn require_same(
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
        budget: &mut Budget,
    ) -> Result<(), Status> {
        if self.is_whole() {
            // What was written before 0.6.0 may have no uid yet.
            let lacks_uid = old.is_some_and(|it| text(it, "uid").is_empty());
            errors.retain(|it| match (&*it.field, it.reason) {
                ("metadata.annotations", "FieldValueTooLong") => false,
                ("metadata.uid", _) => !lacks_uid,
                _ => true,
            });
        }
        let kind = &self.write.collection.kind;
        if object["kind"] != *kind {
            let why = format!("must be {kind}");
            errors.push(FieldError::invalid("kind", object["kind"].clone(), why));
        }
        errors.extend(validate::validate(
            &self.write.collection,
            object,
            old,
            budget,
        )?);
        match errors.is_empty() {
            true => Ok(()),
            false => Err(self.invalid(errors)),
        }
    }

    pub(super) fn invalid(&self, errors: Vec<FieldError>) -> Status {
        Status::invalid_object(&self.write.collection, &self.write.name, errors)
    }
}

/// What the server gives a new object.
fn first_metadata(random: u128, now: i64) -> [(&'static str, Value); 3] {
    let uid = uuid::Builder::from_random_bytes(random.to_le_bytes()).into_uuid();
    [
        ("uid", uid.to_string().into()),
        ("creationTimestamp", timestamp(now)),
        ("generation", 1.into()),
    ]
}

/// Whether replacing `old` by `object` completes its deletion.
fn is_released(object: &Value, old: &Value) -> bool {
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

/// Makes the members that a write has to ignore what they are in `old`. It copies only those that differ.
fn restore_members(
    object: &mut Value,
    old: &Value,
    is_ignored: fn(&str) -> bool,
    budget: &mut Budget,
) -> Result<(), Status> {
    if let Value::Object(members) = object {
        members.retain(|name, _| !is_ignored(name) || old.get(name).is_some());
    }
    for (name, value) in old.as_object().into_iter().flatten() {
        if is_ignored(name) && object.get(name) != Some(value) {
            object[name] = budget.copy(value)?;
        }
    }
    Ok(())
}

/// Puts back what no client can change. Some attempts are left in, to be refused.
fn keep_servers_metadata(new: &mut Value, old: &Value) {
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

fn raise_generation(metadata: &mut Value) {
    metadata["generation"] = metadata["generation"]
        .as_i64()
        .unwrap_or(0)
        .saturating_add(1)
        .into();
}

fn is_being_deleted(metadata: &Value) -> bool {
    !metadata["deletionTimestamp"].is_null()
}

fn needs_room_for_mark(metadata: &Value) -> bool {
    has_finalizers(metadata) && !is_being_deleted(metadata)
}

fn has_finalizers(metadata: &Value) -> bool {
    elements(&metadata["finalizers"]).next().is_some()
}

fn timestamp(now: i64) -> Value {
    let time = UNIX_EPOCH + Duration::from_secs(now.unsigned_abs());
    humantime::format_rfc3339_seconds(time).to_string().into()
}
