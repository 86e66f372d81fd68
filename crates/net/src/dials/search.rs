//! Guesses which of an address's dials belongs to a program that has no connection yet.
//!
//! Linux gives out rising ports, so the dials of one program tend to form a run. A wrong guess costs
//! one handshake, and closes nothing.

/// Where two runs meet, their dials are often mixed, so a guess keeps this far from the edge.
const MARGIN: usize = 2;

/// A dial that was answered.
pub(super) struct Tried {
    pub port: u16,
    /// How many dials it accounts for, itself included.
    pub dials: u32,
}

/// Returns one of the `parked` ports, which are sorted and not empty. `tried` is in the order of the answers.
pub(super) fn next_port(parked: &[u16], tried: &[Tried]) -> u16 {
    let mut is_explained = vec![false; parked.len()];
    for Tried { port, dials } in tried {
        let mut nearest = Vec::from_iter((0..parked.len()).filter(|&it| !is_explained[it]));
        nearest.sort_by_key(|&it| parked[it].abs_diff(*port));
        for index in nearest.into_iter().take(dials.saturating_sub(1) as usize) {
            is_explained[index] = true;
        }
    }
    let indexes = Vec::from_iter(0..parked.len());
    let runs = indexes.split(|&it| is_explained[it]);
    let longest = runs.max_by_key(|it| it.len()).unwrap_or_default();
    let (Some(last), false) = (tried.last(), longest.is_empty()) else {
        return farthest_port(parked, tried);
    };
    // The two ends take turns, so that two handshakes at once are for different programs.
    let margin = MARGIN.min((longest.len() - 1) / 2);
    let ends = [longest[margin], longest[longest.len() - 1 - margin]].map(|it| parked[it]);
    std::cmp::max_by_key(ends[0], ends[1], |it| it.abs_diff(last.port))
}

/// For when the runs have proved to be mixed: the port that is farthest from all that were tried.
pub(super) fn farthest_port(parked: &[u16], tried: &[Tried]) -> u16 {
    let distance = |port: &&u16| tried.iter().map(|it| it.port.abs_diff(**port)).min();
    let farthest = parked.iter().rev().max_by_key(distance);
    *farthest.expect("one is parked")
}
