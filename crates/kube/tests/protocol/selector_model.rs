//! Generated selectors and objects, against requirements evaluated on plain maps.

use std::collections::BTreeMap;

use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use proptest::sample::select;
use serde_json::json;
use tidemark_kube::{Selector, decode};

use crate::json_model::seeded;
use crate::pods;

const LABELS: &[&str] = &["app", "in", "example.com/tier"];
const LABEL_VALUES: &[&str] = &["", "a", "notin", "3", "10"];
const FIELDS: &[&str] = &[
    "metadata.namespace",
    "metadata.name",
    "spec.nodeName",
    "status.phase",
];
const NAMESPACES: &[&str] = &["a", "a-b", "a,=\\"];
const NAMES: &[&str] = &["a", "a-b", "a,=\\", "a/a"];
const FIELD_VALUES: &[&str] = &["a", "a-b", "a,=\\", "", "a/a"];

#[derive(Clone, Debug)]
struct Rule {
    name: &'static str,
    operator: &'static str,
    values: Vec<&'static str>,
}

impl Rule {
    fn holds(&self, actual: Option<&str>) -> bool {
        let number = actual.and_then(|text| text.parse::<i64>().ok());
        match self.operator {
            "" => actual.is_some(),
            "!" => actual.is_none(),
            "=" | "==" => actual == Some(self.values[0]),
            "!=" => actual != Some(self.values[0]),
            "in" => self.values.iter().any(|value| actual == Some(value)),
            "notin" => self.values.iter().all(|value| actual != Some(value)),
            ">" => number.is_some_and(|number| number > 3),
            _ => number.is_some_and(|number| number < 10),
        }
    }

    fn as_label(&self, space: &str) -> String {
        let Self {
            name,
            operator,
            values,
        } = self;
        match *operator {
            "" | "!" => format!("{operator}{space}{name}"),
            "in" | "notin" => format!(
                "{name} {operator}{space}({space}{})",
                values.join(&format!("{space},"))
            ),
            ">" => format!("{name}{space}>3"),
            "<" => format!("{name}<{space}10"),
            _ => format!("{space}{name}{space}{operator}{space}{}", values[0]),
        }
    }

    fn as_field(&self) -> String {
        let value = self.values[0]
            .replace('\\', "\\\\")
            .replace(',', "\\,")
            .replace('=', "\\=");
        format!("{}{}{value}", self.name, self.operator)
    }
}

type Choices = &'static [&'static str];

fn rules(names: Choices, operators: Choices, values: Choices) -> impl Strategy<Value = Vec<Rule>> {
    let rule = (select(names), select(operators), vec(select(values), 1..4));
    vec(
        rule.prop_map(|(name, operator, values)| Rule {
            name,
            operator,
            values,
        }),
        0..3,
    )
}

proptest! {
    #![proptest_config(seeded(20_000))]

    #[test]
    fn a_selector_and_its_shortcuts_agree_with_the_model(
        label_rules in rules(LABELS, &["", "!", "=", "==", "!=", "in", "notin", ">", "<"], LABEL_VALUES),
        field_rules in rules(FIELDS, &["=", "==", "!="], FIELD_VALUES),
        space in select(&["", " ", "\t\n"][..]),
        labels in btree_map(select(LABELS), select(LABEL_VALUES), 0..4),
        (namespace, name) in (select(NAMESPACES), select(NAMES)),
        (node, phase) in (select(FIELD_VALUES), select(FIELD_VALUES)),
    ) {
        let label_text: Vec<_> = label_rules.iter().map(|rule| rule.as_label(space)).collect();
        let field_text: Vec<_> = field_rules.iter().map(Rule::as_field).collect();
        let selector = Selector::parse(pods().clone(), &label_text.join(","), &field_text.join(",")).unwrap();

        let value = json!({"metadata": {"labels": labels}, "spec": {"nodeName": node}, "status": {"phase": phase}});
        let (key, decoded) = (pods().key(namespace, name), decode(pods(), value.to_string().as_bytes()));
        let fields: BTreeMap<_, _> = FIELDS.iter().copied().zip([namespace, name, node, phase]).collect();
        let expected = label_rules.iter().all(|rule| rule.holds(labels.get(rule.name).copied()))
            && field_rules.iter().all(|rule| rule.holds(Some(fields[rule.name])));

        prop_assert_eq!(selector.matches(&key, &decoded), expected);
        if expected {
            prop_assert!(selector.keys().contains(&key));
            prop_assert!(selector.terms().all(|term| decoded.terms(pods(), &key).any(|own| own == term)));
            prop_assert!(!selector.pins_owner("a") || node == "a");
        } else {
            prop_assert!(!(selector.takes_whole_range() && selector.keys().contains(&key)));
        }
    }
}
