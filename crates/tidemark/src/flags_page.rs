//! Makes docs/flags.md from the command line's own help.

use clap::{Arg, Command, CommandFactory};

use crate::cli::Cli;

const INTRODUCTION: &str = "\
# Flags

This page is [generated](testing.md) from `--help`, which also covers the other subcommands. Each flag can come from
[the environment or a file](configuration.md) too.
";

fn item(flag: &Arg) -> String {
    let mut name = format!("--{}", flag.get_long().expect("servers take only flags"));
    let mut help = flag.get_help().expect("each flag has help").to_string();
    if flag.get_action().takes_values() {
        let choices = flag.get_possible_values();
        let between = flag.get_value_delimiter().unwrap_or('|').to_string();
        let value = match flag.get_value_names() {
            Some([value]) if choices.is_empty() => value.to_string(),
            _ => Vec::from_iter(choices.iter().map(|it| it.get_name())).join(&between),
        };
        name = format!("{name} {value}");
    }
    if let [default] = flag.get_default_values() {
        help = format!("{help} [default: `{}`]", default.display());
    }
    format!("- `{name}`: {help}\n")
}

fn section(title: &str, command: &Command, belongs: impl Fn(&Arg) -> bool) -> String {
    let flags = command.get_arguments();
    let items = flags.filter(|it| !it.is_hide_set() && belongs(it));
    format!("\n## {title}\n\n{}", String::from_iter(items.map(item)))
}

#[test]
fn the_manual_has_every_flag_of_the_servers() {
    let cli = Cli::command();
    let [store, cache] = ["store", "cache"].map(|name| cli.find_subcommand(name).unwrap());
    let has = |command: &Command, flag: &Arg| {
        let mut flags = command.get_arguments();
        flags.any(|it| it.get_id() == flag.get_id() && item(it) == item(flag))
    };
    let page = [
        INTRODUCTION.to_owned(),
        section("`tidemark store`", store, |flag| !has(cache, flag)),
        section("`tidemark cache`", cache, |flag| !has(store, flag)),
        section("Both servers", store, |flag| has(cache, flag)),
        section("Every subcommand", &cli, |_| true),
    ];
    expect_test::expect_file!["../../../docs/flags.md"].assert_eq(&page.concat());
}
