//! Guesses which of an address's dials belongs to a program that has no connection yet.
//!
//! Linux gives out rising ports, so the dials of one program tend to form a run. A wrong guess costs
//! one handshake, and closes nothing.

/// Where two runs meet, their dials are often mixed, so a guess keeps this far from the edge.
const MARGIN: usize = 2;

/// A dial that was answered.
pub(super) struct Tried {
    pub port: u16,
    /// How many dials it accounts for, itself included. It is 0 unless its connection was kept.
    pub dials: u32,
}

/// Returns one of the `parked` ports, which are sorted and not empty. `tried` is in the order of the answers.
pub(super) fn next_port(parked: &[u16], tried: &[Tried], has_all: bool) -> u16 {
    let mut unexplained = Vec::from_iter(0..parked.len());
    for Tried { port, dials } in tried {
        let count = (dials.saturating_sub(1) as usize).min(unexplained.len());
        let at = unexplained.partition_point(|&it| parked[it] < *port);
        // A guess near an end was meant for the run that begins there.
        let first = match (at, unexplained.len() - at) {
            (..=MARGIN, _) => 0,
            (_, ..=MARGIN) => usize::MAX,
            _ => at.saturating_sub(count / 2),
        };
        let first = first.min(unexplained.len() - count);
        unexplained.drain(first..first + count);
    }
    let runs = unexplained.chunk_by(|one, next| one + 1 == *next);
    let longest = runs.max_by_key(|it| it.len()).unwrap_or_default();
    let unknown = tried.iter().rfind(|it| it.dials == 0);
    let (Some(last), false) = (unknown.or(tried.last()), longest.is_empty()) else {
        return farthest_port(parked, tried);
    };
    // The two ends take turns, so that two handshakes at once are for different programs.
    let margin = MARGIN.min((longest.len() - 1) / 2);
    let ends = [longest[margin], longest[longest.len() - 1 - margin]].map(|it| parked[it]);
    match has_all {
        true => std::cmp::max_by_key(ends[0], ends[1], |it| it.abs_diff(last.port)),
        // The last run may be cut short.
        false => ends[0],
    }
}

/// For when the runs have proved to be mixed: the port that is farthest from all that were tried.
pub(super) fn farthest_port(parked: &[u16], tried: &[Tried]) -> u16 {
    let distance = |port: &&u16| tried.iter().map(|it| it.port.abs_diff(**port)).min();
    let farthest = parked.iter().rev().max_by_key(distance);
    *farthest.expect("one is parked")
}
