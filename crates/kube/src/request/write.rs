//! Turns the head of a request that is no GET into a [`Write`], or into its refusal.

use std::cell::OnceCell;

use super::options::{parse_timeout, unescaped};
use super::{Target, accept, segments_of};
use crate::catalog::Catalog;
use crate::status::Status;
use crate::write::{FieldValidation, MediaType, Write, WriteVerb};

/// The options with which the deletion of a collection chooses its objects. `resourceVersion` is refused,
/// since kube-apiserver takes it for a precondition too if there is no body.
const LIST_OPTIONS: [&str; 5] = [
    "continue",
    "fieldSelector",
    "labelSelector",
    "limit",
    "timeoutSeconds",
];

impl Write {
    /// Parses the head of a write. `path` and `query` are still percent-encoded, and what is absent is empty.
    pub fn parse(
        catalog: &Catalog,
        method: &str,
        path: &str,
        query: &str,
        accept: &str,
        content_type: &str,
    ) -> Result<Self, Status> {
        let refuse = |why: &str| Err(Status::method_not_allowed(why.into()));
        let verb = match method {
            "POST" => WriteVerb::Create,
            "PUT" => WriteVerb::Update,
            "PATCH" => WriteVerb::Patch,
            "DELETE" => WriteVerb::Delete,
            _ => return refuse(&format!("{method} is not supported")),
        };
        let decoded = OnceCell::new();
        let mut segments = segments_of(path, &decoded)?;
        let uses_events_api = segments.starts_with(&["apis", "events.k8s.io", "v1"])
            && catalog.find("events.k8s.io", "v1", "events").is_none();
        if uses_events_api {
            segments.splice(..2, ["api"]);
        }
        let target =
            Target::find(catalog, &segments).and_then(|it| match catalog.implies(it.collection) {
                true => Err(Status::unknown_path()),
                false => Ok(it),
            });
        let target = target.map_err(|refusal| match missing_feature(&segments) {
            Some(why) => Status::method_not_allowed(why.into()),
            None => refusal,
        })?;
        if uses_events_api && !target.collection.holds_events() {
            return Err(Status::unknown_path());
        }
        match (verb, target.name) {
            _ if target.watch => return refuse("a path with /watch/ takes only GET"),
            // That is what a script sends if the name that it meant to add is empty.
            (WriteVerb::Delete, None) if path.ends_with('/') => {
                return refuse("the path of a deletecollection may not end in a slash");
            }
            (WriteVerb::Delete, None) if !target.collection.can_be_deleted_whole() => {
                return refuse("namespaces are deleted only one at a time");
            }
            (WriteVerb::Delete, None) if uses_events_api => {
                return refuse("Events are listed, and so deleted together, only through /api/v1");
            }
            _ if target.collection.namespaced && target.namespace.is_none() => {
                return refuse("a write needs a namespace in its path");
            }
            (WriteVerb::Create, Some(_)) => return refuse("POST goes to the path of a collection"),
            (WriteVerb::Update | WriteVerb::Patch, None) => {
                return refuse(&format!("{method} goes to the path of one object"));
            }
            (WriteVerb::Delete, _) if target.subresource.is_some() => {
                return refuse("a subresource cannot be deleted");
            }
            _ => {}
        }
        let [namespace, name] = [target.namespace, target.name].map(Option::unwrap_or_default);
        let mut write = Self {
            subresource: target.subresource,
            list_query: (verb == WriteVerb::Delete && name.is_empty()).then(String::new),
            uses_events_api,
            format: accept::negotiate_for_write(target.collection, accept)?,
            media_type: MediaType::of(content_type),
            ..Self::new(target.collection.clone(), verb, namespace, name)
        };
        for pair in query.split('&').filter(|pair| !pair.is_empty()) {
            let (name, value) = pair.split_once('=').unwrap_or((pair, ""));
            match &mut write.list_query {
                Some(list_query) if LIST_OPTIONS.contains(&name) => list_query.extend([pair, "&"]),
                _ => write.set_option(&unescaped(name), &unescaped(value))?,
            }
        }
        Ok(write)
    }

    /// Takes an option of the query, or of the body of a delete.
    pub(crate) fn set_option(&mut self, name: &str, value: &str) -> Result<(), Status> {
        let is_delete = self.verb == WriteVerb::Delete;
        let unsupported = |supported| {
            let error = crate::FieldError::unsupported(name, value, supported);
            let kind = format!("{:?}Options", self.verb);
            Err(Status::invalid("meta.k8s.io", &kind, "", vec![error]))
        };
        match (name, value) {
            ("dryRun", "All") => self.is_dry_run = true,
            ("dryRun", _) => return unsupported(&["All"]),
            ("fieldValidation", "Ignore") => self.field_validation = FieldValidation::Ignore,
            ("fieldValidation", "Warn" | "") => self.field_validation = FieldValidation::Warn,
            ("fieldValidation", "Strict") => self.field_validation = FieldValidation::Strict,
            ("fieldValidation", _) => return unsupported(&["", "Ignore", "Strict", "Warn"]),
            ("timeout", _) => self.timeout = parse_timeout(value)?.filter(|it| !it.is_zero()),
            // A field's manager matters only to server-side apply.
            ("fieldManager" | "pretty", _) => {}
            // The body is refused, with the better reason.
            ("force", _) if self.media_type == MediaType::Apply => {}
            // As for a custom resource, only finalizers delay a deletion.
            ("gracePeriodSeconds", _) if is_delete && value.parse::<i64>().is_ok() => {}
            // kubectl sends this with every delete.
            ("propagationPolicy", "Background") | ("orphanDependents", "false" | "False")
                if is_delete =>
            {
                self.asks_for_background = true
            }
            ("ignoreStoreReadErrorWithClusterBreakingPotential", "false" | "False")
                if is_delete => {}
            ("propagationPolicy", "Foreground" | "Orphan") | ("orphanDependents", _)
                if is_delete =>
            {
                return Err(Status::bad_request(format!(
                    "{name}={value} is not supported, because Tidemark has no garbage collector: a delete never touches dependents, so remove them in a finalizer"
                )));
            }
            ("propagationPolicy", _) if is_delete => return unsupported(&["Background"]),
            _ => {
                return Err(Status::bad_request(format!(
                    "the option {name}={value} is not supported"
                )));
            }
        }
        Ok(())
    }
}

/// Names the part of Kubernetes that a path which is not served belongs to.
fn missing_feature(segments: &[&str]) -> Option<&'static str> {
    Some(match segments {
        ["api", _, "namespaces"]
        | ["api", _, "namespaces", _]
        | ["api", _, "namespaces", _, "status" | "finalize"] => {
            "namespaces have no lifecycle here: every one exists, and none can be created, changed or deleted"
        }
        ["apis", "rbac.authorization.k8s.io", ..] => {
            "RBAC objects are not supported: rights come from certificates and from the collections file"
        }
        ["apis", "authorization.k8s.io", ..] => {
            "of the reviews of permissions, only SelfSubjectAccessReview is supported: ask about one verb and resource"
        }
        ["apis", "admissionregistration.k8s.io", ..] => {
            "admission webhooks and CEL policies are not supported: give the collection a schema"
        }
        ["apis", "apiextensions.k8s.io", ..] => {
            "CustomResourceDefinitions are not served: declare the kind with `tidemark collections apply`"
        }
        ["apis", "authentication.k8s.io", _, "tokenreviews"]
        | ["api", .., "serviceaccounts", _, "token"] => {
            "tokens are not supported: clients show certificates"
        }
        _ => return None,
    })
}
