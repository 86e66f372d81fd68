//! Translates a CustomResourceDefinition's schema into JSON Schema, draft 4, which it derives from.

use std::net::IpAddr;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use jsonschema::{Draft, ValidationError, Validator};
use serde_json::{Map, Number, Value, json};

use super::embedded::EmbeddedMetadata;
use super::pattern::GoPattern;

/// These mean the same in both.
const SHARED_KEYWORDS: &str = "enum exclusiveMaximum exclusiveMinimum maxItems maxLength \
    maxProperties maximum minItems minLength minProperties minimum multipleOf required type uniqueItems";
/// These only describe, concern server-side apply, or are honoured outside the library.
const OTHER_KEYWORDS: &str = "default description example externalDocs nullable title \
    x-kubernetes-embedded-resource x-kubernetes-int-or-string x-kubernetes-list-map-keys \
    x-kubernetes-list-type x-kubernetes-map-type x-kubernetes-preserve-unknown-fields";
const CHECKED_FORMATS: &str = "byte cidr date date-time email hostname ipv4 ipv6 uri uuid";
/// kube-apiserver checks these too. It ignores any further format, such as kube-rs's `uint32`.
const UNCHECKED_FORMATS: &str = "bsonobjectid creditcard datetime duration hexcolor isbn isbn10 \
    isbn13 k8s-long-name k8s-short-name mac rgbcolor ssn uuid3 uuid4 uuid5";

/// A rule that kube-apiserver would enforce, or a keyword that it would refuse.
#[derive(Debug)]
pub(crate) struct Unsupported {
    /// What the collection's `ignore` calls it.
    pub rule: String,
    /// The field that it is about.
    pub path: String,
}

pub(super) fn compile(root: &Value) -> Result<(Validator, Vec<Unsupported>), String> {
    let mut unsupported = Vec::new();
    let translated = translate(root, "", &mut unsupported)?;
    Ok((validator(&translated)?, unsupported))
}

fn validator(translated: &Value) -> Result<Validator, String> {
    let fits = |number: &Number| number.as_i64().is_some_and(|it| i32::try_from(it).is_ok());
    let options = jsonschema::options()
        .with_draft(Draft::Draft4)
        .with_keyword(GoPattern::KEYWORD, |_, written, _| {
            let pattern = written.as_str().and_then(GoPattern::new);
            Ok(Box::new(
                pattern.ok_or(ValidationError::schema("it is no pattern"))?,
            ))
        })
        .with_keyword(EmbeddedMetadata::KEYWORD, |_, _, _| {
            Ok(Box::new(EmbeddedMetadata))
        })
        .should_validate_formats(true)
        .with_format("byte", |text| STANDARD.decode(text).is_ok())
        .with_format("cidr", is_cidr)
        .with_format("date", later_format("date"))
        .with_format("date-time", {
            // RFC 3339 also has lower case and leap seconds. A Go client fails a whole list for either.
            let is_time = later_format("date-time");
            move |text| is_time(text) && !text.contains(['t', 'z']) && !text.contains(":60")
        })
        .with_format("uri", is_uri)
        .with_format("uuid", is_uuid)
        .with_number_format("int32", fits)
        .with_number_format("int64", Number::is_i64);
    let built = options.build(translated);
    built.map_err(|why| format!("its schema is invalid at {}: {why}", why.instance_path()))
}

/// The library's check of a format, which draft 4 need not have.
fn later_format(name: &str) -> impl Fn(&str) -> bool + use<> {
    let options = jsonschema::options().should_validate_formats(true);
    let validator = options.build(&json!({"format": name}));
    let validator = validator.expect("it is a valid schema");
    move |text| validator.is_valid(&text.into())
}

/// Go asks for little more than a scheme or an absolute path.
fn is_uri(text: &str) -> bool {
    let (scheme, _) = text.split_once(':').unwrap_or_default();
    let has_scheme = scheme.starts_with(|it: char| it.is_ascii_alphabetic())
        && (scheme.chars()).all(|it| it.is_ascii_alphanumeric() || "+-.".contains(it));
    (has_scheme || text.starts_with('/')) && !text.contains(|it: char| it.is_ascii_control())
}

fn is_uuid(text: &str) -> bool {
    matches!(text.len(), 32 | 36) && uuid::Uuid::try_parse(text).is_ok()
}

fn is_cidr(text: &str) -> bool {
    let (address, bits) = text.split_once('/').unwrap_or_default();
    matches!(
        (address.parse(), bits.parse::<u8>()),
        (Ok(IpAddr::V4(_)), Ok(..=32)) | (Ok(IpAddr::V6(_)), Ok(..=128))
    )
}

fn translate(
    schema: &Value,
    path: &str,
    unsupported: &mut Vec<Unsupported>,
) -> Result<Value, String> {
    // The library judges whatever is no object.
    let Some(keywords) = schema.as_object() else {
        return Ok(schema.clone());
    };
    let is_among = |all: &str, word: &str| all.split(' ').any(|it| it == word);
    let here = |rule| Unsupported {
        rule,
        path: if path.is_empty() { "." } else { path }.into(),
    };
    let mut out = Map::new();
    for (keyword, value) in keywords.iter().filter(|(_, it)| !it.is_null()) {
        let translated = match (keyword.as_str(), value) {
            ("properties", Value::Object(members)) => {
                let one = |(name, it)| {
                    let path = format!("{path}.{name}");
                    Ok((name, translate(it, &path, unsupported)?))
                };
                members.iter().map(one).collect::<Result<_, String>>()?
            }
            ("allOf" | "anyOf" | "oneOf", Value::Array(all)) => {
                let all = all.iter().map(|it| translate(it, path, unsupported));
                all.collect::<Result<_, _>>()?
            }
            ("not", _) => translate(value, path, unsupported)?,
            ("items" | "additionalProperties", _) => {
                translate(value, &format!("{path}[*]"), unsupported)?
            }
            ("pattern", Value::String(pattern)) => {
                match GoPattern::new(pattern) {
                    Some(_) => drop(out.insert(GoPattern::KEYWORD.into(), value.clone())),
                    None => unsupported.push(here(format!("pattern: {pattern}"))),
                }
                continue;
            }
            ("format", Value::String(name)) if is_among(CHECKED_FORMATS, name) => value.clone(),
            ("format", Value::String(name)) => {
                let is_lost = is_among(UNCHECKED_FORMATS, name);
                unsupported.extend(is_lost.then(|| here(format!("format: {name}"))));
                continue;
            }
            _ if is_among(SHARED_KEYWORDS, keyword) => value.clone(),
            _ if is_among(OTHER_KEYWORDS, keyword) => continue,
            _ => {
                unsupported.push(here(keyword.clone()));
                continue;
            }
        };
        // Go takes an empty list for none, and draft 4 forbids one.
        if translated != json!([]) {
            out.insert(keyword.clone(), translated);
        }
    }
    let mut types = match schema["x-kubernetes-int-or-string"] == true {
        true => vec![json!("integer"), json!("string")],
        false => Vec::from_iter(out.remove("type")),
    };
    if types.contains(&json!("integer")) {
        let format = if schema["format"] == "int32" {
            "int32"
        } else {
            "int64"
        };
        out.entry("format").or_insert(format.into());
    }
    if schema["x-kubernetes-embedded-resource"] == true
        && let Value::Array(all) = out.entry("allOf").or_insert(json!([]))
    {
        let name = json!({"type": "string", "minLength": 1});
        let metadata = json!({EmbeddedMetadata::KEYWORD: true});
        let members = json!({"apiVersion": name, "kind": name, "metadata": metadata});
        all.push(json!({"required": ["apiVersion", "kind"], "properties": members}));
    }
    if schema["nullable"] == true {
        types.extend((!types.is_empty()).then(|| json!("null")));
        admit_null(&mut out);
    }
    out.extend((!types.is_empty()).then(|| ("type".into(), types.into())));
    let out = Value::Object(out);
    check_default(schema, &out, path)?;
    Ok(out)
}

/// In OpenAPI a nullable value may be null whatever else is said of it.
fn admit_null(schema: &mut Map<String, Value>) {
    if let Some(Value::Array(allowed)) = schema.get_mut("enum")
        && !allowed.contains(&Value::Null)
    {
        allowed.push(Value::Null);
    }
    let combined = ["allOf", "anyOf", "not", "oneOf"].into_iter();
    let combined = Map::from_iter(combined.filter_map(|it| schema.remove_entry(it)));
    if !combined.is_empty() {
        schema.insert("anyOf".into(), json!([{"type": "null"}, combined]));
    }
}

/// A bad default would fail every write that leaves its field out.
fn check_default(schema: &Value, translated: &Value, path: &str) -> Result<(), String> {
    let Some(default) = super::normalize::default_of(schema) else {
        return Ok(());
    };
    let default = default.map_err(|why| format!("the default of {path} is too large: {why}"))?;
    let outcome = validator(translated)?.validate(&default);
    outcome.map_err(|why| format!("the default of {path} does not fit its schema: {why}"))
}
