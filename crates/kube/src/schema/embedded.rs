//! The metadata of a resource that is embedded in another. If it does not fit Kubernetes' Go type,
//! a typed client fails the whole list.

use jsonschema::{Keyword, ValidationError};
use serde_json::Value;

use crate::field_error::Path;
use crate::protobuf::{MessageId, UnknownMembers, conform};

pub(super) struct EmbeddedMetadata;

impl EmbeddedMetadata {
    pub const KEYWORD: &str = "embeddedMetadata";
}

impl<'a> Keyword<'a> for EmbeddedMetadata {
    fn validate(&self, value: &'a Value) -> Result<(), ValidationError<'a>> {
        if value.is_null() {
            return Ok(());
        }
        let (message, kept) = (
            MessageId::named("meta/v1.ObjectMeta"),
            &mut UnknownMembers::default(),
        );
        match conform(
            message,
            &mut value.clone(),
            Path::Root,
            &mut |_, _, _| false,
            kept,
        ) {
            Ok(_) => Ok(()),
            Err(why) => Err(ValidationError::custom(format!(
                "be an object's metadata, but {why}"
            ))),
        }
    }

    fn is_valid(&self, value: &'a Value) -> bool {
        self.validate(value).is_ok()
    }
}
