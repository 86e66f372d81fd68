//! The one parser of the durations in flags.

use std::time::Duration;

/// Long enough to mean "never". Much longer ones overflow when they are added to the clock.
const LONGEST: Duration = Duration::from_hours(1000 * 8766);

/// Parses a duration such as `1h30m`.
pub fn parse_duration(text: &str) -> anyhow::Result<Duration> {
    let duration = humantime::parse_duration(text)?;
    anyhow::ensure!(duration <= LONGEST, "the limit is 1000 years");
    Ok(duration)
}
