//! The Kubernetes API as pure functions: no sockets, no clock, no store.
//!
//! A [`Catalog`] says which keys form which [`Collection`]. Each stored value passes through
//! [`decode`] once. [`Request::parse`] turns an HTTP request into a [`Read`], whose [`Selector`]
//! picks objects and whose [`Renderer`] writes them out as JSON or as Kubernetes' protobuf,
//! whichever of the two they are stored in. [`mod@write`] says what a write does to an object. Every
//! failure is a [`Status`].
//!
//! ```
//! use tidemark_history::{Revision, ValueRef};
//! use tidemark_kube::{Catalog, Request, Stored, decode};
//!
//! let catalog = Catalog::new("/registry/", "")?;
//! let key = b"/registry/pods/shop/web";
//! let value = br#"{"spec":{"nodeName":"n1"}}"#;
//! let decoded = decode(catalog.collection_of(key).unwrap(), value);
//!
//! let query = "fieldSelector=spec.nodeName=n1";
//! let Request::Read(read) = Request::parse(&catalog, "GET", "/api/v1/pods", query, "")? else {
//!     panic!("not a read");
//! };
//! assert!(read.selector.matches(key, &decoded));
//!
//! let mut body = Vec::new();
//! let value = ValueRef::Slice(value);
//! let stored = Stored { key, value, decoded: &decoded, revision: Revision(7) };
//! read.renderer().object(&mut body, stored, 0)?;
//! assert!(String::from_utf8(body)?.contains(r#""resourceVersion":"7""#));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod catalog;
mod collection;
mod convert;
mod crd;
mod declaration;
mod decoded;
mod definition;
mod discovery;
mod expiry;
mod field_error;
mod format;
mod json;
mod meaning;
mod member_path;
mod openapi;
pub mod own_keys;
mod owner;
mod protobuf;
mod record;
mod record_of_0_5;
mod render;
mod request;
mod schema;
mod selector;
mod status;
mod table;
mod tenant;
mod token;
pub mod write;
mod write_rights;

pub use catalog::{Catalog, CatalogError, MAX_OWNED_KINDS};
pub use collection::{Collection, CollectionId, Denied, ObjectName};
pub use declaration::Declaration;
pub use decoded::{
    Decoded, Defect, ForeignEncoding, LOST_VERSION, Malformed, Object, OtherObject, Term, TermKind,
    Verdict, decode, decode_outlined, decode_stored, judge, judge_and_outline, judge_overwrite,
    note_of, outline,
};
pub use definition::Definition;
pub use expiry::Expiry;
pub use field_error::FieldError;
pub use format::{Encoding, Format, IncludeObject, Shape};
pub use json::MAX_NESTING;
pub use meaning::Meaning;
pub use record::{CollectionsRecord, RecordError};
pub use record_of_0_5::RecordOf05;
pub use render::{EventType, ListMeta, Renderer, Stored};
pub use request::{Freshness, Read, Request, Subresource, Verb, WatchStart};
pub use selector::{MAX_NAME_BYTES, MAX_REQUIREMENTS, MAX_SELECTOR_BYTES, Selector};
pub use status::Status;
pub use table::Column;
pub use tenant::{FIRST_TENANT, TenantPath};
pub use token::Continue;
pub use write_rights::{OwnerWrites, WriteRights};
