//! Sums usage in bounded memory. Nothing is dropped: what is small only loses its name.
//!
//! An add-on that runs on every node is small as each user, and large as one activity. A client that
//! changes its user agent is the opposite. So users are counted within activities, and a user keeps
//! its name when its activity does not. See journal/who-uses-the-cache.md.

use std::cmp::Reverse;
use std::sync::Arc;

use foldhash::HashMap;

use crate::usage::{Activity, Usage};

/// With its users, an activity takes at most 3 KiB.
pub const MAX_ACTIVITIES: usize = 1024;
/// Whoever has more than twice this share of an activity is sure to be named.
const USERS_PER_ACTIVITY: usize = 32;
/// A summary has at most three times as many rows.
const NAMED_ROWS: usize = 512;

/// A user's name, with a hash of it.
#[derive(Clone)]
pub struct User {
    pub key: u64,
    pub name: Arc<str>,
}

/// A [row of a report](crate::Row) that shares its strings.
#[derive(Clone)]
pub struct Row {
    pub user: Option<Arc<str>>,
    pub activity: Arc<Activity>,
    pub usage: Usage,
}

impl From<Row> for crate::Row {
    fn from(row: Row) -> Self {
        Self {
            user: row.user.as_deref().map(String::from),
            activity: Activity::clone(&row.activity),
            usage: row.usage,
        }
    }
}

/// What one thread has counted.
#[derive(Default)]
pub struct Table(HashMap<u64, Users>);

/// The Space-Saving algorithm: a new user takes the place of the lowest, and inherits its rank.
struct Users {
    activity: Arc<Activity>,
    /// Each user's key and rank. They lie apart from `counts`, so that a search reads little memory.
    ranks: Vec<(u64, u64)>,
    /// Since each user took its place.
    counts: Vec<(Arc<str>, Usage)>,
    unnamed: Usage,
}

impl Table {
    pub fn add(&mut self, activity: &Arc<Activity>, user: &User, usage: Usage) {
        let has_room = self.0.len() < MAX_ACTIVITIES || self.0.contains_key(&activity.key);
        let key = if has_room { activity.key } else { 0 };
        let users = self.0.entry(key).or_insert_with(|| Users {
            activity: match has_room {
                true => activity.clone(),
                false => Activity::others(),
            },
            ranks: Vec::new(),
            counts: Vec::new(),
            unnamed: Usage::default(),
        });
        users.add(user, usage);
    }

    pub fn into_rows(self) -> impl Iterator<Item = Row> {
        self.0.into_values().flat_map(Users::into_rows)
    }
}

impl Users {
    fn add(&mut self, user: &User, usage: Usage) {
        let known = self.ranks.iter().position(|(key, _)| *key == user.key);
        let place = known.unwrap_or_else(|| self.make_place(user));
        self.ranks[place].1 += usage.weight();
        self.counts[place].1 += usage;
    }

    fn make_place(&mut self, user: &User) -> usize {
        let count = (user.name.clone(), Usage::default());
        if self.ranks.len() < USERS_PER_ACTIVITY {
            self.ranks.push((user.key, 0));
            self.counts.push(count);
            return self.ranks.len() - 1;
        }
        let lowest = (0..USERS_PER_ACTIVITY).min_by_key(|&place| self.ranks[place].1);
        let place = lowest.expect("there are places");
        self.ranks[place].0 = user.key;
        self.unnamed += std::mem::replace(&mut self.counts[place], count).1;
        place
    }

    fn into_rows(self) -> impl Iterator<Item = Row> {
        // One whose rank is mostly inherited only happened to come last.
        let named = (self.counts.into_iter().zip(self.ranks))
            .map(|((name, usage), (_, rank))| ((2 * usage.weight() > rank).then_some(name), usage));
        let all = named.chain([(None, self.unnamed)]);
        all.filter(|(_, usage)| *usage != Usage::default())
            .map(move |(user, usage)| Row {
                user,
                activity: self.activity.clone(),
                usage,
            })
    }
}

/// The same totals in a bounded number of rows, the heaviest first.
pub fn summarize(rows: impl IntoIterator<Item = Row>) -> Vec<Row> {
    let mut rows = merged(rows);
    let mut weights = HashMap::<u64, u64>::default();
    for row in &rows {
        *weights.entry(row.activity.key).or_default() += row.usage.weight();
    }
    if weights.len() > MAX_ACTIVITIES {
        let mut ranked = Vec::from_iter(weights.iter().map(|(&key, &it)| Reverse((it, key))));
        let Reverse(first_left_out) = *ranked.select_nth_unstable(MAX_ACTIVITIES - 1).1;
        let others = Activity::others();
        for row in &mut rows {
            if (weights[&row.activity.key], row.activity.key) <= first_left_out {
                row.activity = others.clone();
            }
        }
        rows = merged(rows);
    }
    let named = rows.iter_mut().filter(|row| row.user.is_some());
    named.skip(NAMED_ROWS).for_each(|row| row.user = None);
    merged(rows)
}

fn merged(rows: impl IntoIterator<Item = Row>) -> Vec<Row> {
    let mut sums = HashMap::<_, Row>::default();
    for row in rows {
        (sums.entry((row.activity.key, row.user.clone())))
            .and_modify(|sum| sum.usage += row.usage)
            .or_insert(row);
    }
    let mut rows = Vec::from_iter(sums.into_values());
    rows.sort_unstable_by_key(|row| Reverse(row.usage.weight()));
    rows
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The summary of one request for each pair of an activity's number and a user's, on four threads.
    fn summary(requests: impl Iterator<Item = (u64, u64)>) -> Vec<Row> {
        let mut tables: [Table; 4] = Default::default();
        for (nth, (activity, user)) in requests.enumerate() {
            let activity = Arc::new(Activity {
                key: activity,
                ..Activity::default()
            });
            let user = User {
                key: user,
                name: user.to_string().into(),
            };
            let one = Usage {
                requests: 1,
                ..Usage::default()
            };
            tables[nth / 7 % 4].add(&activity, &user, one);
        }
        summarize(tables.into_iter().flat_map(Table::into_rows))
    }

    fn requests(rows: &[Row], is_counted: impl Fn(&Row) -> bool) -> u64 {
        let counted = rows.iter().filter(|row| is_counted(row));
        counted.map(|row| row.usage.requests).sum()
    }

    #[test]
    fn a_fleet_is_one_row_and_its_one_busy_user_is_another() {
        let rows = summary((0..100_000).map(|nth| (1, if nth % 10 == 3 { 3 } else { nth })));
        assert_eq!(rows.len(), 2);
        assert_eq!(requests(&rows, |row| row.activity.key == 1), 100_000);
        assert_eq!(requests(&rows, |row| row.user == Some("3".into())), 10_000);
    }

    #[test]
    fn a_user_who_never_repeats_its_user_agent_is_still_the_first() {
        let rows = summary((1..=100_000).map(|nth| (nth, 7)));
        assert_eq!(rows[0].user.as_deref(), Some("7"));
        assert!(rows[0].usage.requests > 98_000);
        assert_eq!(requests(&rows, |_| true), 100_000);
    }

    #[test]
    fn any_traffic_fits_a_bounded_number_of_rows_with_exact_totals() {
        let rows = summary((0..200_000).map(|nth| (1 + nth % 3001, nth / 3001 % 20)));
        assert!(rows.len() <= 3 * NAMED_ROWS, "{}", rows.len());
        assert_eq!(requests(&rows, |_| true), 200_000);
    }
}
