//! Settings from the environment and from one TOML file.
//!
//! Both are turned into the flags that they stand for, so each setting is declared, documented and
//! checked once, by clap.

use std::any::TypeId;
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use clap::builder::{BoolishValueParser, TypedValueParser};
use clap::parser::ValueSource;
use clap::{Arg, Command};
use toml::{Table, Value};

pub const ENVIRONMENT_PREFIX: &str = "TIDEMARK_";
/// The heading of flags that describe one request. They are no settings, so that nothing left in
/// the environment can turn the deletion of a key into that of a prefix.
pub const REQUEST: &str = "This call only";
/// These prepare a store's data directory, so they read that store's settings too.
const FOUNDING_COMMANDS: [&str; 2] = ["restore", "import"];

/// The process's `TIDEMARK_` variables, by the flag that each names.
pub fn environment() -> BTreeMap<String, String> {
    let setting = |(name, value): (OsString, OsString)| {
        let flag = flag_name(
            &name
                .to_str()?
                .strip_prefix(ENVIRONMENT_PREFIX)?
                .to_lowercase(),
        );
        let value = value.to_string_lossy().trim().to_owned();
        (!value.is_empty()).then_some((flag, value))
    };
    std::env::vars_os().filter_map(setting).collect()
}

/// Adds to `arguments` a flag for each setting that they leave out.
pub fn complete(
    mut root: Command,
    arguments: Vec<OsString>,
    environment: &BTreeMap<String, String>,
) -> anyhow::Result<Vec<OsString>> {
    let lenient = root.clone().ignore_errors(true);
    root.build();
    let (mut arguments, turned_off) = take_switch_values(&root, arguments)?;
    // What cannot be parsed even leniently, such as --help, is left for the real parse to report.
    let Ok(matches) = lenient.try_get_matches_from(&arguments) else {
        return Ok(arguments);
    };
    let path = matches.get_one::<PathBuf>("config").cloned();
    let path = path.or_else(|| environment.get("config").map(PathBuf::from));
    let file =
        path.map(|path| read(&path, &root).with_context(|| format!("in {}", path.display())));
    let file = file.transpose()?.unwrap_or_default();

    // The subcommand's own table comes last, and wins over those around it.
    let (mut command, mut matches, mut tables) = (&root, &matches, vec![file]);
    while let Some((name, inner)) = matches.subcommand() {
        let Some(subcommand) = command.find_subcommand(name) else {
            break;
        };
        let outer = tables.last_mut().expect("the top is always there");
        let own = outer.get(name).and_then(Value::as_table).cloned();
        let store = outer.get("store").and_then(Value::as_table).cloned();
        // `[store]` is for that subcommand, and is not the --store of another.
        outer.retain(|key, value| !value.is_table() || command.find_subcommand(key).is_none());
        if FOUNDING_COMMANDS.contains(&name) {
            tables.extend(store);
        }
        tables.push(own.unwrap_or_default());
        (command, matches) = (subcommand, inner);
    }

    // Where a setting comes from, as a rank in which the lowest wins, and the values to add for it.
    let find = |wanted: &str| {
        let (flag, argument) = settings(command).find(|(flag, _)| *flag == wanted)?;
        if matches.value_source(argument.get_id().as_str()) == Some(ValueSource::CommandLine)
            || turned_off.iter().any(|off| off == flag)
        {
            return Some((0, Vec::new()));
        }
        let in_file = (2..).zip(tables.iter().rev()).find_map(|(rank, table)| {
            let (_, value) = table.iter().find(|(key, _)| flag_name(key) == flag)?;
            Some((rank, texts(value)))
        });
        let in_environment = environment.get(flag).map(|value| (1, vec![value.clone()]));
        in_environment.or(in_file)
    };
    let mut added = Vec::new();
    for (flag, argument) in settings(command) {
        let Some((rank, values)) = find(flag) else {
            continue;
        };
        // Both name the cluster to act on, and a command that is given both takes the endpoints.
        if flag == "endpoints" && find("cluster").is_some_and(|(rival, _)| rival < rank) {
            continue;
        }
        for value in values {
            if argument.get_action().takes_values() {
                added.push(format!("--{flag}={}", tidy(command, flag, &value)));
            } else if is_on(flag, &value)? {
                added.push(format!("--{flag}"));
            }
        }
    }
    let end = arguments
        .iter()
        .position(|argument| argument == "--")
        .unwrap_or(arguments.len());
    arguments.splice(end..end, added.into_iter().map(OsString::from));
    Ok(arguments)
}

/// Go programs write a switch as `--tls=true` or `--tls=false`, which clap refuses. Returns the
/// arguments with the first as `--tls` and without the second, and the switches that are off.
fn take_switch_values(
    root: &Command,
    arguments: Vec<OsString>,
) -> anyhow::Result<(Vec<OsString>, Vec<String>)> {
    let (mut kept, mut turned_off) = (Vec::new(), Vec::new());
    let (mut command, mut arguments) = (root, arguments.into_iter());
    while let Some(argument) = arguments.next() {
        let text = argument.to_str().and_then(|text| text.strip_prefix("--"));
        match text.map(|text| (text, text.split_once('='))) {
            Some(("", _)) => kept.extend(std::iter::once(argument).chain(arguments.by_ref())),
            Some((_, Some((flag, value)))) if takes_values(command, flag) == Some(false) => {
                if is_on(flag, value)? {
                    kept.push(format!("--{flag}").into());
                } else {
                    turned_off.push(flag.to_owned());
                }
            }
            // The next argument is this flag's value, even if it looks like a switch.
            Some((flag, None)) if takes_values(command, flag) == Some(true) => {
                let tidied = |value: OsString| {
                    value
                        .to_str()
                        .map_or(value.clone(), |text| tidy(command, flag, text).into())
                };
                let value = arguments.next().map(tidied);
                kept.extend(std::iter::once(argument).chain(value))
            }
            Some((_, Some((flag, value)))) => {
                kept.push(format!("--{flag}={}", tidy(command, flag, value)).into())
            }
            _ => {
                command = command.find_subcommand(&argument).unwrap_or(command);
                kept.push(argument);
            }
        }
    }
    Ok((kept, turned_off))
}

/// If the flag takes a list, drops the spaces around its items and the empty items, as a script's
/// last comma leaves one. If it takes a path, does what a shell would for `~/`.
fn tidy(command: &Command, flag: &str, value: &str) -> String {
    let mut arguments = command.get_arguments();
    match arguments.find(|argument| argument.get_long() == Some(flag)) {
        Some(list) if list.get_value_delimiter().is_some() => {
            let items = value.split(',').map(str::trim);
            Vec::from_iter(items.filter(|item| !item.is_empty())).join(",")
        }
        Some(path) if path.get_value_parser().type_id() == TypeId::of::<PathBuf>() => {
            in_home(value).unwrap_or_else(|| value.to_owned())
        }
        _ => value.to_owned(),
    }
}

fn in_home(path: &str) -> Option<String> {
    // Earlier releases made a directory called `~`, and a member must not lose the data in it.
    let rest = path
        .strip_prefix("~/")
        .filter(|_| !Path::new(path).exists())?;
    Some(std::env::home_dir()?.join(rest).to_str()?.to_owned())
}

/// `None` if the command has no such flag.
fn takes_values(command: &Command, flag: &str) -> Option<bool> {
    let argument = command
        .get_arguments()
        .find(|argument| argument.get_long() == Some(flag))?;
    Some(argument.get_action().takes_values())
}

fn is_on(flag: &str, value: &str) -> anyhow::Result<bool> {
    let parsed = BoolishValueParser::new().parse_ref(&Command::new(""), None, value.as_ref());
    parsed
        .ok()
        .with_context(|| format!("the setting {flag} must be true or false, not {value:?}"))
}

/// The variables that no subcommand would read, which are probably misspelt.
pub fn unknown_variables(root: &Command, environment: &BTreeMap<String, String>) -> Vec<String> {
    let unknown = environment.keys().filter(|flag| !accepts(root, flag));
    unknown
        .map(|flag| {
            format!(
                "{ENVIRONMENT_PREFIX}{}",
                flag.replace('-', "_").to_uppercase()
            )
        })
        .collect()
}

fn flag_name(key: &str) -> String {
    key.replace('_', "-")
}

fn settings(command: &Command) -> impl Iterator<Item = (&str, &Arg)> {
    let arguments = command
        .get_arguments()
        .filter(|argument| argument.get_help_heading() != Some(REQUEST));
    let flags = arguments.filter_map(|argument| Some((argument.get_long()?, argument)));
    flags.filter(|(flag, _)| !matches!(*flag, "help" | "version"))
}

fn accepts(command: &Command, flag: &str) -> bool {
    settings(command).any(|(known, _)| known == flag)
        || command.get_subcommands().any(|inner| accepts(inner, flag))
}

fn read(path: &Path, root: &Command) -> anyhow::Result<Table> {
    let table = std::fs::read_to_string(path)?.parse()?;
    check(&table, root, "")?;
    Ok(table)
}

/// Checks every table, not only the running subcommand's, since machines share one file.
fn check(table: &Table, command: &Command, scope: &str) -> anyhow::Result<()> {
    for (key, value) in table {
        let flag = flag_name(key);
        match (value, command.find_subcommand(key)) {
            (Value::Table(table), Some(subcommand)) => {
                check(table, subcommand, &format!("{scope}{key}."))?
            }
            _ if flag == "config" || !accepts(command, &flag) => {
                bail!("unknown key `{scope}{key}`")
            }
            _ if *key != flag && table.contains_key(&flag) => {
                bail!("`{scope}{key}` and `{scope}{flag}` are the same setting")
            }
            _ => {}
        }
    }
    Ok(())
}

/// An array repeats its flag, and a table gives it `KEY=VALUE` pairs.
fn texts(value: &Value) -> Vec<String> {
    match value {
        Value::String(text) => vec![text.clone()],
        Value::Array(values) => values.iter().flat_map(texts).collect(),
        Value::Table(pairs) => pairs
            .iter()
            .flat_map(|(key, value)| match value {
                // TOML reads a key with dots, such as a host's name, as tables within tables.
                Value::Table(_) => {
                    Vec::from_iter(texts(value).iter().map(|rest| format!("{key}.{rest}")))
                }
                _ => vec![format!("{key}={}", texts(value).join(","))],
            })
            .collect(),
        scalar => vec![scalar.to_string()],
    }
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;
    use crate::cli::Cli;

    /// The flags that a file and an environment add to a command line.
    fn added(line: &str, file: &str, environment: &[(&str, &str)]) -> anyhow::Result<String> {
        let path = tempfile::NamedTempFile::new()?;
        std::fs::write(&path, file)?;
        let mut arguments: Vec<OsString> = line.split(' ').map(Into::into).collect();
        arguments.extend(["--config".into(), path.path().into()]);
        let given = arguments.len();
        let environment = environment
            .iter()
            .map(|&(flag, value)| (flag.into(), value.into()))
            .collect();
        let completed = complete(Cli::command(), arguments, &environment)?;
        Ok(completed[given..].join(" ".as_ref()).into_string().unwrap())
    }

    #[test]
    fn flags_win_over_the_environment_which_wins_over_the_file() {
        let file =
            "caches = 9\n[up]\nbase_port = 1\nstores = 1\ncaches = 1\ntls = true\ndemo = false";
        let environment = [("base-port", "2"), ("stores", "2")];
        assert_eq!(
            added("tidemark up --base-port 3", file, &environment).unwrap(),
            "--stores=2 --caches=1 --tls"
        );
    }

    #[test]
    fn endpoints_yield_to_a_cluster_that_is_named_in_a_higher_place() {
        let (typed, bare) = ("tidemark delete /a --cluster b", "tidemark delete /a");
        let file = "endpoints = 'a:1'";
        assert_eq!(added(typed, "", &[("endpoints", "a:1")]).unwrap(), "");
        assert_eq!(added(typed, file, &[]).unwrap(), "");
        assert_eq!(
            added(bare, file, &[("cluster", "b")]).unwrap(),
            "--cluster=b"
        );
        assert_eq!(
            added(bare, "cluster = 'b'", &[("endpoints", "a:1")]).unwrap(),
            "--endpoints=a:1 --cluster=b"
        );
    }

    #[test]
    fn a_tilde_is_the_home_directory_in_a_path_and_nowhere_else() {
        let file = "[store]\nname = '~/a'\ndata-dir = '~/data'";
        let data = std::env::home_dir().unwrap().join("data");
        assert_eq!(
            added("tidemark store", file, &[]).unwrap(),
            format!("--name=~/a --data-dir={}", data.display())
        );
    }

    #[test]
    fn a_name_with_dots_needs_no_quotes() {
        let file = "[store.members]\nnode.a.com = 'http://a:1'\nnode.b.com = 'http://b:1'";
        assert_eq!(
            added("tidemark store", file, &[]).unwrap(),
            "--members=node.a.com=http://a:1 --members=node.b.com=http://b:1"
        );
    }

    #[test]
    fn unknown_keys_are_refused_by_name_in_any_table() {
        for (file, name) in [
            ("colour = 1", "`colour`"),
            ("[get]\nbase-port = 1", "`get.base-port`"),
            ("[upp]", "`upp`"),
        ] {
            let error = format!("{:#}", added("tidemark up", file, &[]).unwrap_err());
            assert!(error.contains(name), "{error}");
        }
    }

    #[test]
    fn a_list_may_have_spaces_and_empty_items() {
        let line = [
            "tidemark",
            "cache",
            "--upstream",
            "a:1, b:2,",
            "--apiservers=,c",
            "--prefix=a, b,",
        ];
        let environment = [("authorization-mode".into(), "Node, RBAC".into())].into();
        let completed = complete(Cli::command(), line.map(Into::into).into(), &environment);
        assert_eq!(
            completed.unwrap()[3..],
            [
                "a:1,b:2",
                "--apiservers=c",
                "--prefix=a, b,",
                "--authorization-mode=Node,RBAC"
            ]
        );
    }

    #[test]
    fn arrays_and_tables_repeat_their_flag() {
        let file = "[certs]\nnode = ['a', 'b']\nstore = { s = ['h1', 'h2'] }";
        assert_eq!(
            added("tidemark certs", file, &[]).unwrap(),
            "--store=s=h1,h2 --node=a --node=b"
        );
    }

    #[test]
    fn the_table_of_a_subcommand_is_no_flag_of_that_name() {
        let file = "[store]\nname = 'a'\n[cache]\nlisten = 'b'";
        for line in ["tidemark certs", "tidemark bench"] {
            assert_eq!(added(line, file, &[]).unwrap(), "");
        }
    }

    #[test]
    fn a_restore_and_an_import_use_the_stores_table() {
        let file = "[store]\nname = 'a'\nlisten = 'b'\ndata-dir = 'c'\n[import]\nname = 'own'";
        assert_eq!(
            added("tidemark restore f", file, &[]).unwrap(),
            "--name=a --data-dir=c"
        );
        assert_eq!(
            added("tidemark import", file, &[]).unwrap(),
            "--name=own --data-dir=c"
        );
    }

    #[test]
    fn the_environment_cannot_widen_a_request() {
        assert_eq!(
            added("tidemark delete /a", "", &[("prefix", "true")]).unwrap(),
            ""
        );
    }

    #[test]
    fn no_setting_chooses_where_a_history_starts() {
        for command in ["restore f", "import", "overrule"] {
            let line = format!("tidemark {command}");
            assert_eq!(added(&line, "", &[("revision", "5")]).unwrap(), "");
            assert!(added(&line, "revision = 5", &[]).is_err());
        }
    }

    #[test]
    fn a_switch_takes_a_value_as_in_go_and_still_wins_over_the_environment() {
        let line = "tidemark up --tls=false --demo=True --store-arg --insecure=false";
        let environment = [("tls".to_owned(), "yes".to_owned())].into();
        let arguments = line.split(' ').map(Into::into).collect();
        let completed = complete(Cli::command(), arguments, &environment).unwrap();
        assert_eq!(
            completed.join(" ".as_ref()),
            "tidemark up --demo --store-arg --insecure=false"
        );
    }

    #[test]
    fn a_switch_must_be_true_or_false() {
        assert!(added("tidemark up", "tls = 'maybe'", &[]).is_err());
    }
}
