//! The columns and cells that kubectl prints.

mod age;
mod network;
mod node;
mod path;
mod pod;

use serde::Deserialize;
use serde_json::{Value, json};

pub(crate) use self::path::check as check_column_path;
use crate::collection::Collection;
use crate::json::{elements, members};
use crate::member_path;

const NONE: &str = "<none>";
/// Each level reads all below it again. The computed cells look no deeper than this.
const MAX_SPLIT_DEPTH: usize = 8;

/// A column after the name. It has either a `path` or is `computed`.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Column {
    name: String,
    path: Option<String>,
    computed: Option<Computed>,
    /// What to show when the cell would be empty.
    absent: Option<String>,
    /// Whether `path` leads to a time, whose age is shown.
    #[serde(default)]
    date: bool,
    /// Shown only with `-o wide`.
    #[serde(default)]
    wide: bool,
}

/// Cells that take more than reading one member.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum Computed {
    Age,
    DataCount,
    NodeExternalIp,
    NodeInternalIp,
    NodeKernelVersion,
    NodeRoles,
    NodeStatus,
    PodReadinessGates,
    PodReady,
    PodRestarts,
    PodStatus,
    ServiceExternalIp,
    ServicePorts,
    SliceEndpoints,
    SlicePorts,
}

/// Checks declared columns, and ends them with the age unless they place it themselves.
pub(crate) fn complete_columns(declared: &[Column]) -> Result<Vec<Column>, String> {
    if let Some(column) = declared
        .iter()
        .find(|column| column.path.is_some() == column.computed.is_some())
    {
        return Err(format!(
            "column {:?} needs exactly one of path and computed",
            column.name
        ));
    }
    let mut columns = declared.to_vec();
    for Column { name, path, .. } in &mut columns {
        if let Some(path) = path {
            *path = member_path::bare(path).to_owned();
            check_column_path(path).map_err(|why| format!("column {name:?}: {why}"))?;
        }
    }
    if columns
        .iter()
        .all(|column| column.computed != Some(Computed::Age))
    {
        columns.push(Column {
            name: "Age".into(),
            computed: Some(Computed::Age),
            ..Column::default()
        });
    }
    Ok(columns)
}

/// A table's `columnDefinitions`.
pub(crate) fn definitions(collection: &Collection) -> Vec<Value> {
    let define = |name: &str, format: &str, wide: bool| json!({"name": name, "type": "string", "format": format, "description": "", "priority": u8::from(wide)});
    let declared = collection
        .columns
        .iter()
        .map(|column| define(&column.name, "", column.wide));
    [define("Name", "name", false)]
        .into_iter()
        .chain(declared)
        .collect()
}

/// One row's cells.
pub(crate) fn cells(collection: &Collection, key: &[u8], object: &[u8], now: i64) -> Vec<Value> {
    let object = parse(object, 0);
    let name = String::from_utf8_lossy(collection.name_of(key).name).into();
    let declared = collection
        .columns
        .iter()
        .map(|column| match column.cell(&object, now) {
            cell if cell == "" => column.absent.as_deref().unwrap_or(NONE).into(),
            cell => cell,
        });
    [name].into_iter().chain(declared).collect()
}

/// Valid JSON may be beyond serde_json's limits on nesting and numbers. It is then read in parts, so
/// that only those beyond the limits are missing.
fn parse(json: &[u8], depth: usize) -> Value {
    let part = |json: &[u8]| parse(json, depth + 1);
    serde_json::from_slice(json).unwrap_or_else(|_| match depth < MAX_SPLIT_DEPTH {
        true if let Some(members) = members(json) => (members.iter())
            .map(|(name, value)| (String::from_utf8_lossy(name), part(value)))
            .collect(),
        true if let Some(elements) = elements(json) => elements.into_iter().map(part).collect(),
        _ => Value::Null,
    })
}

impl Column {
    fn cell(&self, object: &Value, now: i64) -> Value {
        let Some(computed) = self.computed else {
            let value = path::find(object, self.path.as_deref().unwrap_or_default());
            return Value::String(match self.date && !value.is_null() {
                true => age::since(age::timestamp(value), now),
                false => show(value),
            });
        };
        Value::String(match computed {
            Computed::DataCount => {
                return (entries(&object["data"]).count() + entries(&object["binaryData"]).count())
                    .into();
            }
            Computed::Age => age::since(
                age::timestamp(&object["metadata"]["creationTimestamp"]),
                now,
            ),
            Computed::NodeExternalIp => node::address(object, "ExternalIP"),
            Computed::NodeInternalIp => node::address(object, "InternalIP"),
            Computed::NodeKernelVersion => node::kernel_version(object),
            Computed::NodeRoles => node::roles(object),
            Computed::NodeStatus => node::status(object),
            Computed::PodReadinessGates => pod::readiness_gates(object),
            Computed::PodReady => pod::ready(object),
            Computed::PodRestarts => pod::restarts(object, now),
            Computed::PodStatus => pod::status(object),
            Computed::ServiceExternalIp => network::service_external_ip(object),
            Computed::ServicePorts => network::service_ports(object),
            Computed::SliceEndpoints => network::slice_endpoints(object),
            Computed::SlicePorts => network::slice_ports(object),
        })
    }
}

/// A member as text: lists as `a,b`, maps as `k=v,l=w`, and nothing for an absent one.
fn show(value: &Value) -> String {
    match value {
        Value::Null => String::new(),
        Value::String(text) => text.clone(),
        Value::Array(items) => join(items.iter().map(show)),
        Value::Object(members) => join(
            members
                .iter()
                .map(|(name, value)| format!("{name}={}", show(value))),
        ),
        scalar => scalar.to_string(),
    }
}

fn join(parts: impl IntoIterator<Item = String>) -> String {
    parts.into_iter().collect::<Vec<_>>().join(",")
}

/// A string member, unless it is absent or empty.
fn text(value: &Value) -> Option<&str> {
    value.as_str().filter(|text| !text.is_empty())
}

fn items(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

fn entries(value: &Value) -> impl Iterator<Item = (&String, &Value)> {
    value.as_object().into_iter().flatten()
}

/// The object's status condition of this type.
fn condition<'a>(object: &'a Value, kind: &str) -> Option<&'a Value> {
    items(&object["status"]["conditions"])
        .iter()
        .find(|condition| condition["type"] == kind)
}

fn holds(object: &Value, kind: &str) -> bool {
    condition(object, kind).is_some_and(|condition| condition["status"] == "True")
}
