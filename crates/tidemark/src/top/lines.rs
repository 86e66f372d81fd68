//! Sums the caches' rows into the lines that `tidemark top` shows.

use std::collections::BTreeMap;

use serde::Serialize;
use tidemark_clients::{OTHERS, Report, Row, Usage};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Column {
    User,
    Group,
    UserAgent,
    Verb,
    Resource,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Order {
    Cost,
    Requests,
    Bytes,
    Cpu,
    Watches,
    Wait,
    Refusals,
}

#[derive(Default, Serialize)]
pub struct Line {
    #[serde(flatten)]
    pub names: BTreeMap<Column, String>,
    #[serde(flatten)]
    pub usage: Usage,
    pub per_second: Rates,
    /// By their reasons.
    pub refusals: BTreeMap<String, u64>,
    /// The same for limits that only report.
    pub would_refuse: BTreeMap<String, u64>,
    /// The verb and the resource that have cost most.
    pub mostly: String,
    #[serde(skip)]
    weights: BTreeMap<String, u64>,
}

/// Each cache's report covers its own time, so these do not follow from the sums.
#[derive(Default, Serialize)]
pub struct Rates {
    pub requests: f64,
    pub sent_bytes: f64,
    pub received_bytes: f64,
    pub cpu_seconds: f64,
    pub refusals: f64,
}

impl Column {
    /// A user counts in each of its groups.
    fn names(self, Row { user, activity, .. }: &Row) -> Vec<&str> {
        vec![match self {
            Self::Group if activity.groups.is_empty() => "",
            Self::Group => return activity.groups.iter().map(String::as_str).collect(),
            Self::User => user.as_deref().unwrap_or(OTHERS),
            Self::UserAgent => &activity.user_agent,
            Self::Verb => &activity.verb,
            Self::Resource => &activity.resource,
        }]
    }
}

/// One line for each combination of names in the columns `by`.
pub fn sum(reports: &[&Report], by: &[Column], order: Order) -> Vec<Line> {
    let mut lines = BTreeMap::<_, Line>::new();
    for report in reports {
        for row in &report.rows {
            for names in names_of(row, by) {
                lines.entry(names).or_default().add(row, report.seconds);
            }
        }
    }
    let mut lines = Vec::from_iter(lines.into_iter().map(|(names, line)| {
        let heaviest = line.weights.iter().max_by_key(|(_, weight)| **weight);
        Line {
            names,
            mostly: heaviest.map(|it| it.0.clone()).unwrap_or_default(),
            ..line
        }
    }));
    lines.sort_by_key(|line| std::cmp::Reverse((line.rank(order), line.usage.weight())));
    lines
}

fn names_of(row: &Row, by: &[Column]) -> Vec<BTreeMap<Column, String>> {
    let columns = Vec::from_iter(by.iter().map(|&column| (column, column.names(row))));
    let count = columns.iter().map(|(_, names)| names.len()).max();
    let combination = |nth: usize| {
        let each = columns.iter();
        (each.map(|(column, names)| (*column, names[nth % names.len()].to_owned()))).collect()
    };
    (0..count.unwrap_or(1)).map(combination).collect()
}

impl Line {
    fn add(&mut self, row: &Row, seconds: f64) {
        let (activity, usage) = (&row.activity, row.usage);
        let rate = |count| count as f64 / seconds.max(1.0);
        self.usage += usage;
        self.per_second.requests += rate(usage.requests);
        self.per_second.sent_bytes += rate(usage.sent_bytes);
        self.per_second.received_bytes += rate(usage.received_bytes);
        self.per_second.cpu_seconds += rate(usage.cpu_nanos) / 1e9;
        if let Some(why) = &activity.refusal {
            self.per_second.refusals += rate(usage.requests);
            *self.refusals.entry(why.clone()).or_default() += usage.requests;
        }
        if let Some(why) = &activity.would_refuse {
            *self.would_refuse.entry(why.clone()).or_default() += usage.requests;
        }
        let what = format!("{} {}", activity.verb, activity.resource);
        let way = if activity.is_forwarded {
            " (forwarded)"
        } else {
            ""
        };
        *self
            .weights
            .entry(what.trim().to_owned() + way)
            .or_default() += usage.weight();
    }

    fn rank(&self, order: Order) -> u64 {
        match order {
            Order::Cost => self.usage.weight(),
            Order::Requests => self.usage.requests,
            Order::Bytes => self.usage.sent_bytes + self.usage.received_bytes,
            Order::Cpu => self.usage.cpu_nanos,
            Order::Watches => self.usage.watches,
            Order::Wait => self.usage.wait_nanos,
            Order::Refusals => self.refusals.values().sum(),
        }
    }
}

#[test]
fn caches_add_up_by_their_own_times_and_a_user_counts_in_each_group() {
    let report = |seconds, user: &str| Report {
        seconds,
        rows: vec![Row {
            user: Some(user.into()),
            activity: serde_json::from_value(serde_json::json!({
                "groups": ["all", user], "user_agent": "", "verb": "list", "resource": "pods",
            }))
            .unwrap(),
            usage: Usage {
                requests: 100,
                ..Usage::default()
            },
        }],
    };
    let reports = [&report(10.0, "ann"), &report(2.0, "bob")];
    let lines = sum(&reports, &[Column::Verb, Column::Group], Order::Cost);
    let rates = (lines.iter()).map(|it| (&*it.names[&Column::Group], it.per_second.requests));
    let expected = [("all", 60.0), ("ann", 10.0), ("bob", 50.0)];
    assert_eq!(Vec::from_iter(rates), expected);
    assert_eq!(sum(&reports, &[], Order::Cost)[0].usage.requests, 200);
}
