//! The text of `tidemark top`.

use bytesize::ByteSize;

use super::lines::{Column, Line};

const FIGURES: [&str; 7] = [
    "REQ/S",
    "OUT/S",
    "IN/S",
    "CPU",
    "WATCHES",
    "WAIT",
    "REFUSED/S",
];
/// client-go's user agents go on with the platform and a commit, which tell an operator nothing.
const MAX_USER_AGENT_CHARS: usize = 32;

/// Clients choose their strings, and must not move the cursor or pass for another line.
pub fn plain(text: &str) -> String {
    let each = text.chars().map(|it| match it {
        ' '..='~' => it.to_string(),
        _ => it.escape_default().to_string(),
    });
    each.collect()
}

pub fn heading(caches: usize, seconds: f64, total: &Line, failures: &[String]) -> String {
    let [requests, sent, received, cpu, watches, _, refused] = figures(total);
    let problems = failures
        .iter()
        .map(|it| format!("PROBLEM  {}\n", plain(it)));
    let plural = if caches == 1 { "" } else { "s" };
    format!(
        "{}{caches} cache{plural}, last {seconds:.0} s: {requests} requests/s ({refused} refused), \
         {sent}/s out, {received}/s in, CPU {cpu}, {watches} watches\n\n",
        String::from_iter(problems)
    )
}

/// The figures come first, so that they stay in line where long names wrap.
pub fn render(lines: &[Line], by: &[Column]) -> String {
    let titles = by.iter().map(|column| match column {
        Column::User => "USER",
        Column::Group => "GROUP",
        Column::UserAgent => "USER AGENT",
        Column::Verb => "VERB",
        Column::Resource => "RESOURCE",
    });
    let titles = FIGURES.into_iter().chain(titles).chain(["MOSTLY"]);
    let mut rows = vec![Vec::from_iter(titles.map(String::from))];
    rows.extend(lines.iter().map(|line| {
        let cells = figures(line).into_iter().chain(names(line, by));
        cells.chain([plain(&line.mostly)]).collect()
    }));
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let widths = Vec::from_iter((0..rows[0].len()).map(width));
    let mut text = String::new();
    for row in &rows {
        let cells = row.iter().zip(&widths).enumerate();
        let padded = cells.map(|(nth, (cell, &width))| match nth < FIGURES.len() {
            true => format!("{cell:>width$}  "),
            false => format!("{cell:width$}  "),
        });
        text = text + String::from_iter(padded).trim_end() + "\n";
    }
    let reasons = String::from_iter(lines.iter().map(|line| reasons(line, by)));
    if reasons.is_empty() {
        return text;
    }
    text + "\n" + &reasons
}

fn names(line: &Line, by: &[Column]) -> Vec<String> {
    let name = |column: &Column| match plain(&line.names[column]) {
        name if name.is_empty() => "-".into(),
        // As a limit's pattern, this matches what it stands for.
        name if *column == Column::UserAgent && name.len() > MAX_USER_AGENT_CHARS => {
            format!("{name:.0$}*", MAX_USER_AGENT_CHARS - 1)
        }
        name => name,
    };
    by.iter().map(name).collect()
}

fn reasons(line: &Line, by: &[Column]) -> String {
    let who = names(line, by).join(", ");
    let refused = line.refusals.iter().map(|it| ("refused", it));
    let reported = line.would_refuse.iter().map(|it| ("would refuse", it));
    let all = refused.chain(reported).filter(|(_, it)| *it.1 > 0);
    all.map(|(verdict, (why, count))| format!("{verdict} {count} of {who}: {}\n", plain(why)))
        .collect()
}

fn figures(line: &Line) -> [String; 7] {
    let (usage, rates) = (&line.usage, &line.per_second);
    let count = |rate: f64| format!("{rate:.0$}", usize::from(0.0 < rate && rate < 10.0));
    let size = |rate: f64| ByteSize(rate as u64).display().si().to_string();
    let wait_nanos = usage.wait_nanos / usage.requests.max(usage.watches).max(1);
    [
        count(rates.requests),
        size(rates.sent_bytes),
        size(rates.received_bytes),
        format!("{:.0}%", 100.0 * rates.cpu_seconds),
        usage.watches.to_string(),
        format!("{} ms", wait_nanos / 1_000_000),
        count(rates.refusals),
    ]
}

#[test]
fn a_clients_strings_cannot_steer_the_terminal() {
    let hostile = "a\x1b[2J\r\n\u{9b}\u{202e}";
    let mut line = Line::default();
    line.names.insert(Column::User, hostile.into());
    line.refusals.insert(hostile.into(), 1);
    line.mostly = hostile.into();
    let text = heading(1, 1.0, &line, &[hostile.into()]) + &render(&[line], &[Column::User]);
    assert_eq!(text.matches(r"a\u{1b}[2J\r\n\u{9b}\u{202e}").count(), 5);
    assert!(text.chars().all(|it| matches!(it, ' '..='~' | '\n')));
}
