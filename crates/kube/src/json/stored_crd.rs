//! kube-apiserver stores every CustomResourceDefinition as v1beta1, and serves it only as v1.

use super::members::{Members, array_of, elements, members, object_of};
use crate::collection::Collection;
use crate::decoded::Text;

const SERVED_VERSION: &str = "apiextensions.k8s.io/v1";
const STORED_VERSION: &str = "apiextensions.k8s.io/v1beta1";

/// The members that v1beta1 gives once if all versions agree, and their names in each version of v1.
const COMMON_TO_VERSIONS: [(&[u8], &[u8]); 4] = [
    (b"validation", b"schema"),
    (b"subresources", b"subresources"),
    (b"additionalPrinterColumns", b"additionalPrinterColumns"),
    (b"selectableFields", b"selectableFields"),
];
const MOVED_TO_WEBHOOK: [(&[u8], &[u8]); 2] = [
    (b"webhookClientConfig", b"clientConfig"),
    (b"conversionReviewVersions", b"conversionReviewVersions"),
];
/// kube-apiserver takes a request of 3 MiB, which has each version's copy of those members.
const MAX_COPIED_BYTES: usize = 16 << 20;

/// Whether `collection` converts a value that names `api_version`. Behind a gateway, kube-apiserver does.
pub(super) fn is_converted(collection: &Collection, api_version: &[u8]) -> bool {
    api_version == STORED_VERSION.as_bytes()
        && collection.api_version == SERVED_VERSION
        && !collection.is_behind_gateway
}

/// The v1 of a valid JSON object in v1beta1, if it has the shape of one.
pub(super) fn as_v1(stored: &[u8]) -> Option<Vec<u8>> {
    let mut crd = members(stored)?;
    let spec = spec_as_v1(crd.get(&b"spec"[..])?)?;
    let version = format!("\"{SERVED_VERSION}\"").into_bytes();
    crd.insert(b"spec".into(), spec);
    crd.insert(b"apiVersion".into(), version.into());
    Some(object_of(&crd).into_owned())
}

fn spec_as_v1(stored: &[u8]) -> Option<Text<'static>> {
    let mut spec = members(stored)?;
    spec.retain(|name, value| match &**name {
        b"version" => false,
        b"preserveUnknownFields" => **value != *b"false",
        _ => true,
    });
    let common = take_renamed(&mut spec, &COMMON_TO_VERSIONS);
    let common_bytes = object_of(&common).len();
    convert(&mut spec, b"versions", |stored| {
        let versions = elements(stored).filter(|it| it.len() * common_bytes <= MAX_COPIED_BYTES)?;
        let converted = versions.into_iter().map(|it| version_as_v1(it, &common));
        converted.collect::<Option<_>>().map(array_of)
    })?;
    convert(&mut spec, b"conversion", |stored| {
        let mut conversion = members(stored)?;
        let webhook = take_renamed(&mut conversion, &MOVED_TO_WEBHOOK);
        if !webhook.is_empty() {
            conversion.insert(b"webhook".into(), object_of(&webhook));
        }
        Some(object_of(&conversion))
    })?;
    Some(object_of(&spec))
}

fn version_as_v1(stored: &[u8], common: &Members) -> Option<Text<'static>> {
    let mut version = members(stored)?;
    version.extend(common.clone());
    convert(&mut version, b"additionalPrinterColumns", |stored| {
        let columns = elements(stored)?.into_iter().map(|stored| {
            let mut column = members(stored)?;
            let mut path = take_renamed(&mut column, &[(b"JSONPath", b"jsonPath")]);
            column.append(&mut path);
            Some(object_of(&column))
        });
        columns.collect::<Option<_>>().map(array_of)
    })?;
    Some(object_of(&version))
}

/// Takes those members out of `object` that it has, and gives them their new names.
fn take_renamed<'a>(object: &mut Members<'a>, names: &[(&[u8], &'static [u8])]) -> Members<'a> {
    let taken = names
        .iter()
        .filter_map(|(old, new)| Some(((*new).into(), object.remove(*old)?)));
    taken.collect()
}

/// Replaces the member `name` if `object` has it. `None` if `convert` fails.
fn convert(
    object: &mut Members,
    name: &[u8],
    convert: impl FnOnce(&[u8]) -> Option<Text<'static>>,
) -> Option<()> {
    if let Some(value) = object.get_mut(name) {
        *value = convert(value)?;
    }
    Some(())
}
