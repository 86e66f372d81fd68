//! Named numbers, and the distributions that they are taken from.

use hdrhistogram::Histogram;
use serde::{Serialize, Serializer};

use crate::clock::Micros;

/// In the order they were set. Each name ends in its unit.
#[derive(Clone, Debug, Default)]
pub struct Figures(Vec<(String, f64)>);

impl Figures {
    pub fn get(&self, name: &str) -> Option<f64> {
        self.0
            .iter()
            .find(|(known, _)| known == name)
            .map(|(_, value)| *value)
    }

    pub fn set(&mut self, name: &str, value: f64) {
        self.0.retain(|(known, _)| known != name);
        self.0.push((name.into(), value));
    }

    pub fn set_unless_zero(&mut self, name: &str, value: f64) {
        if value != 0.0 {
            self.set(name, value);
        }
    }

    /// Keeps the larger of `value` and the figure so far.
    pub fn raise(&mut self, name: &str, value: f64) {
        self.set(name, self.get(name).map_or(value, |known| known.max(value)));
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, f64)> {
        self.0.iter().map(|(name, value)| (name.as_str(), *value))
    }
}

impl IntoIterator for Figures {
    type Item = (String, f64);
    type IntoIter = std::vec::IntoIter<Self::Item>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

impl FromIterator<(String, f64)> for Figures {
    fn from_iter<T: IntoIterator<Item = (String, f64)>>(figures: T) -> Self {
        Self(figures.into_iter().collect())
    }
}

/// JSON has no infinity, so that is the string "inf".
impl Serialize for Figures {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let json = |value: f64| match value.is_finite() {
            true => serde_json::Value::from((value * 1e4).round() / 1e4),
            false => value.to_string().into(),
        };
        serializer.collect_map(self.iter().map(|(name, value)| (name, json(value))))
    }
}

#[derive(Clone, Copy)]
pub enum Unit {
    Seconds,
    Milliseconds,
}

/// Spans of time, some of which may never have ended.
#[derive(Clone)]
pub struct Spans {
    finished: Histogram<u64>,
    pub endless: u64,
}

impl Default for Spans {
    fn default() -> Self {
        Self {
            finished: Histogram::new(3).expect("three digits are supported"),
            endless: 0,
        }
    }
}

impl Spans {
    /// A span below zero can only be the error in a clock offset.
    pub fn record(&mut self, span: Micros) {
        self.finished
            .record(span.max(0) as u64)
            .expect("the histogram grows as needed");
    }

    pub fn record_or_endless(&mut self, span: Option<Micros>) {
        match span {
            Some(span) => self.record(span),
            None => self.endless += 1,
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.finished
            .add(&other.finished)
            .expect("the histogram grows as needed");
        self.endless += other.endless;
    }

    pub fn count(&self) -> u64 {
        self.finished.len() + self.endless
    }

    /// In microseconds.
    pub fn quantile(&self, quantile: f64) -> f64 {
        let (rank, finished) = (
            (quantile * self.count() as f64).ceil(),
            self.finished.len() as f64,
        );
        if rank > finished {
            f64::INFINITY
        } else {
            self.finished.value_at_quantile((rank - 0.5) / finished) as f64
        }
    }

    /// Sets the median, the 99th percentile and the maximum, if there is anything to say.
    pub fn describe(&self, name: &str, unit: Unit, figures: &mut Figures) {
        let (suffix, micros) = match unit {
            Unit::Seconds => ("s", 1e6),
            Unit::Milliseconds => ("ms", 1e3),
        };
        for (label, quantile) in [("p50", 0.5), ("p99", 0.99), ("max", 1.0)]
            .into_iter()
            .filter(|_| self.count() > 0)
        {
            figures.set(
                &format!("{name}_{label}_{suffix}"),
                self.quantile(quantile) / micros,
            );
        }
    }
}
