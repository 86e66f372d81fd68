//! The schema of a kind, in the dialect of OpenAPI that CustomResourceDefinitions use.
//!
//! The `jsonschema` library checks values, once [`dialect`] has translated the schema for it. What
//! Kubernetes adds is done here: pruning and defaults in [`normalize`], and the keys of lists and the
//! tolerance for unchanged values in [`violations`].

mod dialect;
mod embedded;
mod normalize;
mod nulls;
mod past;
mod pattern;
mod violations;

use std::sync::OnceLock;

use jsonschema::Validator;
use serde_json::Value;

pub(crate) use self::dialect::Unsupported;
pub(crate) use self::past::is_same_except;
use crate::write::make_whole_numbers_integers;

/// A kind's schema. It is compiled for the first write, so that it delays no cache's start.
#[derive(Debug)]
pub(crate) struct LazySchema {
    json: String,
    compiled: OnceLock<Result<Schema, String>>,
}

#[derive(Debug)]
pub(crate) struct Schema {
    /// As it was declared.
    pub root: Value,
    /// The rules in it that nothing checks.
    pub unsupported: Vec<Unsupported>,
    validator: Validator,
}

impl LazySchema {
    pub fn new(json: String) -> Self {
        let compiled = OnceLock::new();
        Self { json, compiled }
    }

    pub fn get(&self) -> Result<&Schema, &String> {
        let compile = || Schema::compile(&self.json);
        self.compiled.get_or_init(compile).as_ref()
    }
}

impl Schema {
    pub fn compile(json: &str) -> Result<Self, String> {
        let mut root: Value =
            serde_json::from_str(json).map_err(|why| format!("its schema is not JSON: {why}"))?;
        make_whole_numbers_integers(&mut root);
        if root["type"] != "object" {
            return Err("its schema must have the type object".into());
        }
        let (validator, unsupported) = dialect::compile(&root)?;
        Ok(Self {
            root,
            unsupported,
            validator,
        })
    }

    /// Whether it may have a rule for a part in which `object` differs from `old`.
    fn concerns_change(&self, object: &Value, old: &Value) -> bool {
        let rules = &self.root["properties"]["metadata"];
        let metadata = [object, old].map(|it| &it["metadata"]);
        let mut names = (metadata.iter().filter_map(|it| it.as_object())).flat_map(|it| it.keys());
        !is_same_except(object, old, &["metadata"])
            || names.any(|name| {
                (name == "generateName" || schema_of_member(rules, name).is_some())
                    && metadata[0][name] != metadata[1][name]
            })
    }
}

/// The schema of the member `name` of an object.
fn schema_of_member<'a>(schema: &'a Value, name: &str) -> Option<&'a Value> {
    let of_any = || {
        schema
            .get("additionalProperties")
            .filter(|it| **it != false)
    };
    schema["properties"].get(name).or_else(of_any)
}
