//! Takes a collection's keys from a CustomResourceDefinition, as kubebuilder or kube-rs generates one.

use serde_json::{Map, Value, json};

use crate::member_path;
use crate::table::check_column_path;

/// Adds to `written` each key that it lacks and that the CRD in `text` gives. Returns a note on each
/// part that is not served. None of those lets a bad object in: the schema is judged elsewhere.
pub(crate) fn complete(
    written: &mut Map<String, Value>,
    text: &str,
) -> Result<Vec<String>, String> {
    // kubectl reads YAML 1.1, in which 0644 is octal. The library's budget is for strangers' input,
    // and refuses long comments, deep schemas and large bundles.
    let options =
        serde_saphyr::options! { legacy_octal_numbers: true, emit_comments: false, budget: None };
    let documents: Vec<Value> =
        serde_saphyr::from_multiple_with_options(text, options).map_err(|why| why.to_string())?;
    let spec = &choose(&documents, written)?["spec"];
    let is_chosen = |it: &&Value| match written.get("version") {
        Some(name) => it["name"] == *name,
        None => it["storage"] == true,
    };
    let Some(version) = items(&spec["versions"]).find(is_chosen) else {
        return Err(match written.get("version") {
            Some(name) => format!("it has no version {name}"),
            None => "none of its versions has `storage: true`".into(),
        });
    };
    let namespaced = match spec["scope"].as_str() {
        Some("Namespaced") => true,
        Some("Cluster") => false,
        _ => return Err("its scope must be Namespaced or Cluster".into()),
    };
    let schema = &version["schema"]["openAPIV3Schema"];
    if schema.is_null() {
        return Err("it has no schema.openAPIV3Schema".into());
    }

    let others = items(&spec["versions"]).filter(|it| it["served"] == true && *it != version);
    let unserved = |it: &Value| {
        format!(
            "version {} is not served, only {}",
            it["name"], version["name"]
        )
    };
    let mut notes = Vec::from_iter(others.map(unserved));
    if !version["subresources"]["scale"].is_null() {
        notes.push("the scale subresource is not served".into());
    }
    let columns = Vec::from_iter(
        items(&version["additionalPrinterColumns"]).filter_map(|it| {
            let left_out = |why| notes.push(format!("column {} is left out: {why}", it["name"]));
            column(it).map_err(left_out).ok()
        }),
    );

    let names = &spec["names"];
    let kind = names["kind"].as_str().unwrap_or_default();
    let unusual = |key, usual: String| names[key].as_str().filter(|it| ![&*usual, ""].contains(it));
    if let Some(list_kind) = unusual("listKind", format!("{kind}List")) {
        notes.push(format!(
            "the listKind {list_kind} is not served, only {kind}List"
        ));
    }
    // Clients find a kind by either, and earlier releases serve no collection that has a new key.
    let singular = unusual("singular", kind.to_lowercase()).map(Value::from);
    let short_names = Value::from_iter(items(&names["shortNames"]).cloned().chain(singular));
    for (key, value) in [
        ("group", &spec["group"]),
        ("version", &version["name"]),
        ("kind", &names["kind"]),
        ("plural", &names["plural"]),
        ("short-names", &short_names),
        ("categories", &names["categories"]),
        ("namespaced", &namespaced.into()),
        (
            "status-subresource",
            &version["subresources"]["status"].is_object().into(),
        ),
        ("columns", &columns.into()),
        ("schema", &schema.to_string().into()),
    ] {
        if !value.is_null() && *value != json!([]) {
            written.entry(key).or_insert_with(|| value.clone());
        }
    }
    for path in items(&version["selectableFields"]).filter_map(|it| it["jsonPath"].as_str()) {
        if let Value::Array(all) = written.entry("selectable").or_insert_with(|| json!([])) {
            all.push(member_path::bare(path).into());
        }
    }
    Ok(notes)
}

/// The only CRD that fits what the collection says of itself.
fn choose<'a>(documents: &'a [Value], written: &Map<String, Value>) -> Result<&'a Value, String> {
    // `kubectl get` wraps them in a list.
    let all = documents
        .iter()
        .flat_map(|it| items(&it["items"]).chain([it]));
    let all = Vec::from_iter(all.filter(|it| it["kind"] == "CustomResourceDefinition"));
    let fits = |crd: &&&Value| {
        let agrees = |key, own: &Value| written.get(key).is_none_or(|it| *it == own[key]);
        agrees("group", &crd["spec"]) && agrees("plural", &crd["spec"]["names"])
    };
    match Vec::from_iter(all.iter().filter(fits))[..] {
        [one] if one["apiVersion"] == "apiextensions.k8s.io/v1" => Ok(one),
        [_] => Err("its apiVersion must be apiextensions.k8s.io/v1".into()),
        [] if all.is_empty() => Err("it holds no CustomResourceDefinition".into()),
        _ => {
            let names = all.iter().map(|it| it["metadata"]["name"].to_string());
            let names = Vec::from_iter(names).join(", ");
            Err(format!(
                "it defines {names}: choose one with the collection's plural and group"
            ))
        }
    }
}

fn column(printed: &Value) -> Result<Value, String> {
    let path = member_path::bare(printed["jsonPath"].as_str().unwrap_or_default());
    check_column_path(path)?;
    let mut column = match path {
        "metadata.creationTimestamp" => json!({"computed": "age"}),
        _ if printed["type"] == "date" => json!({"path": path, "date": true, "absent": ""}),
        _ => json!({"path": path, "absent": ""}),
    };
    column["name"] = printed["name"].clone();
    if printed["priority"].as_i64() > Some(0) {
        column["wide"] = true.into();
    }
    Ok(column)
}

fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}
