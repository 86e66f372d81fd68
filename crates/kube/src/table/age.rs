//! Ages as kubectl shows them, with two or three significant digits.

use std::time::UNIX_EPOCH;

use serde_json::Value;

type Unit = (i64, &'static str);

const SECOND: Unit = (1, "s");
const MINUTE: Unit = (60, "m");
const HOUR: Unit = (3600, "h");
const DAY: Unit = (24 * HOUR.0, "d");
const YEAR: Unit = (365 * DAY.0, "y");

/// Below each bound: the unit to show, and the one for the remainder.
const SCALES: [(i64, Unit, Option<Unit>); 8] = [
    (2 * MINUTE.0, SECOND, None),
    (10 * MINUTE.0, MINUTE, Some(SECOND)),
    (3 * HOUR.0, MINUTE, None),
    (8 * HOUR.0, HOUR, Some(MINUTE)),
    (2 * DAY.0, HOUR, None),
    (8 * DAY.0, DAY, Some(HOUR)),
    (2 * YEAR.0, DAY, None),
    (8 * YEAR.0, YEAR, Some(DAY)),
];

/// An RFC 3339 time in UTC, as seconds since the Unix epoch.
pub(super) fn timestamp(value: &Value) -> Option<i64> {
    let time = humantime::parse_rfc3339(value.as_str().filter(|text| text.is_ascii())?).ok()?;
    time.duration_since(UNIX_EPOCH)
        .ok()?
        .as_secs()
        .try_into()
        .ok()
}

pub(super) fn since(then: Option<i64>, now: i64) -> String {
    let seconds = match then.map(|then| now.saturating_sub(then)) {
        None => return "<unknown>".into(),
        Some(..-1) => return "<invalid>".into(),
        Some(seconds) => seconds.max(0),
    };
    let scale = SCALES.into_iter().find(|(bound, ..)| seconds < *bound);
    let (_, (length, symbol), finer) = scale.unwrap_or((0, YEAR, None));
    let (whole, rest) = (seconds / length, seconds % length);
    match finer {
        Some((length, finer)) if rest >= length => {
            format!("{whole}{symbol}{}{finer}", rest / length)
        }
        _ => format!("{whole}{symbol}"),
    }
}
