//! From a name or a path, and overrides, to a `Workload`.

use anyhow::{Context, Result, bail, ensure};
use toml::{Table, Value};

use super::{
    Action, Class, CollectionSpec, Dialing, Fault, FaultKind, Kind, Protocol, Select, Workload,
};
use crate::objects::recorded;

macro_rules! workloads {
    ($($name:literal),* $(,)?) => {
        &[$(($name, include_str!(concat!("../../workloads/", $name, ".toml")))),*]
    };
}

const BUILT_IN: &[(&str, &str)] = workloads![
    "tidewater",
    "restarts",
    "restarts-10gb",
    "leader-killed",
    "steady",
    "rolling",
    "reads",
    "resync",
    "broadcast",
    "writes-small",
    "writes-followed",
    "writes-large",
    "writes-million",
    "failover",
    "sick-leader",
    "lag",
    "slow-watchers",
    "misbehaving",
    "paths",
    "ten-watches",
    "collections",
    "selectors",
    "many-objects",
    "goals",
    "direct",
    "stretch",
    "observe",
    "restarts-timed",
    "large",
    "million",
    "million-faults",
    "observe-wide",
    "nodes",
    "nodes-timed",
    "nodes-outage",
    "long-outage",
    "resume-beside-add-ons",
    "resume-large-objects",
    "nodes-rollout",
    "nodes-varied",
    "nodes-slow",
    "nodes-flooded",
    "real-nodes",
    "real-nodes-timed",
    "ultra",
    "ultra-faults",
    "ultra-real",
    "real-pods",
    "real-pods-json",
    "real-pods-large",
    "footprint",
    "footprint-leases",
    "ten-million",
];

const DEFAULTS: &str = include_str!("../../workloads/defaults.toml");

/// Bounds `extends`, so that a cycle is an error.
const MAX_INHERITANCE: usize = 8;

/// The names of the built-in workloads.
pub fn built_in() -> impl Iterator<Item = &'static str> {
    BUILT_IN.iter().map(|(name, _)| *name)
}

pub fn load(name: &str, overrides: &[String], scale: f64) -> Result<Workload> {
    ensure!(
        scale.is_finite() && scale > 0.0,
        "--scale must be above zero"
    );
    let mut table = read(name, MAX_INHERITANCE)?;
    for assignment in overrides {
        set(&mut table, assignment).with_context(|| format!("--set {assignment}"))?;
    }
    spell_out_readers(&mut table)?;
    let mut workload: Workload = table
        .try_into()
        .with_context(|| format!("workload {name}"))?;
    resize(&mut workload, scale);
    validate(&workload).with_context(|| format!("workload {name}"))?;
    Ok(workload)
}

fn read(name: &str, levels_left: usize) -> Result<Table> {
    ensure!(levels_left > 0, "workload {name} extends itself");
    let text = match BUILT_IN.iter().find(|(known, _)| *known == name) {
        Some((_, text)) => (*text).to_owned(),
        None => std::fs::read_to_string(name).with_context(|| {
            let known = built_in().collect::<Vec<_>>().join(", ");
            format!("{name} is neither a readable file nor one of: {known}")
        })?,
    };
    let mut table: Table = text.parse().with_context(|| format!("workload {name}"))?;
    let mut base = match table.remove("extends") {
        Some(parent) => read(
            parent.as_str().context("extends must be a string")?,
            levels_left - 1,
        )?,
        None => DEFAULTS.parse()?,
    };
    merge(&mut base, table);
    Ok(base)
}

/// Tables merge key by key. Anything else, the list of phases included, is replaced.
fn merge(base: &mut Table, over: Table) {
    for (key, value) in over {
        match (base.get_mut(&key), value) {
            (Some(Value::Table(base)), Value::Table(over)) => merge(base, over),
            (_, value) => _ = base.insert(key, value),
        }
    }
}

fn set(root: &mut Table, assignment: &str) -> Result<()> {
    let (path, text) = assignment.split_once('=').context("expected KEY=VALUE")?;
    // A bare word is not TOML, but is what people type for a string.
    let value = text.parse::<Value>().unwrap_or_else(|_| text.into());
    let (target, path) = match path
        .strip_prefix("phase.")
        .and_then(|rest| rest.split_once('.'))
    {
        Some((name, path)) => {
            let named =
                |phase: &&mut Table| phase.get("name").and_then(Value::as_str) == Some(name);
            (
                phases(root)?
                    .find(named)
                    .with_context(|| format!("no phase is named {name}"))?,
                path,
            )
        }
        None => (root, path),
    };
    let nested = path.rsplit('.').fold(value, |inner, key| {
        Table::from_iter([(key.into(), inner)]).into()
    });
    merge(target, nested.try_into()?);
    Ok(())
}

fn phases(root: &mut Table) -> Result<impl Iterator<Item = &mut Table>> {
    let phases = root
        .get_mut("phase")
        .and_then(Value::as_array_mut)
        .context("there is no [[phase]]")?;
    Ok(phases.iter_mut().filter_map(Value::as_table_mut))
}

fn take_table(table: &mut Table, key: &str) -> Result<Table> {
    table
        .remove(key)
        .map_or(Ok(Table::new()), Value::try_into)
        .with_context(|| format!("{key} must be a table"))
}

/// Gives each phase every class in full: `clients`, then `readers.NAME`, then the phase's changes
/// to all classes and to that one.
fn spell_out_readers(root: &mut Table) -> Result<()> {
    let mut clients = take_table(root, "clients")?;
    clients
        .entry("encoding")
        .or_insert(root["encoding"].clone());
    let declared = take_table(root, "readers")?;
    let mut classes: Table = declared
        .keys()
        .map(|name| (name.clone(), clients.clone().into()))
        .collect();
    merge(&mut classes, declared);
    for phase in phases(root)? {
        let changes = take_table(phase, "readers")?;
        if let Some(name) = changes.keys().find(|name| !classes.contains_key(*name)) {
            bail!("a phase changes readers.{name}, which is not declared");
        }
        let for_all = take_table(phase, "clients")?;
        let mut readers = classes.clone();
        let each = classes
            .keys()
            .map(|name| (name.clone(), for_all.clone().into()));
        merge(&mut readers, each.collect());
        merge(&mut readers, changes);
        phase.insert("readers".into(), readers.into());
    }
    Ok(())
}

fn resize(workload: &mut Workload, scale: f64) {
    let scaled = |count: u32| (f64::from(count) * scale).ceil() as u32;
    workload.nodes = scaled(workload.nodes);
    for (name, collection) in &mut workload.collections {
        // What every node copies costs nodes times size, so scaling both would scale it twice.
        let copies_it = |class: &Class| {
            let whole = matches!(
                class.select,
                Select::All | Select::ClusterIp | Select::KubeProxy
            );
            class.collection == *name && class.scaled && whole
        };
        let mut classes = workload
            .phases
            .iter()
            .flat_map(|phase| phase.readers.values());
        if collection.kind != Kind::Pod && collection.copies == 1 && classes.any(copies_it) {
            continue;
        }
        collection.objects = scaled(collection.objects);
        collection.writes_per_second *= scale;
    }
    for class in workload
        .phases
        .iter_mut()
        .flat_map(|phase| phase.readers.values_mut())
    {
        class.behind = scaled(class.behind);
        if class.scaled {
            class.count = scaled(class.count);
            class.rate *= scale;
        }
    }
}

fn validate(workload: &Workload) -> Result<()> {
    ensure!(workload.nodes > 0, "nodes must be above zero");
    ensure!(!workload.phases.is_empty(), "there is no [[phase]]");
    let mut kinds = Vec::new();
    for (name, collection) in &workload.collections {
        ensure!(
            !kinds.contains(&collection.kind),
            "collections.{name} repeats a kind"
        );
        kinds.push(collection.kind);
        ensure!(
            collection.copies == 1 || (collection.copies > 1 && collection.kind == Kind::Custom),
            "collections.{name}: only a custom kind can have copies"
        );
        if collection.recorded {
            validate_recorded(workload, collection)
                .with_context(|| format!("collections.{name}"))?;
        }
    }
    for (name, factor) in workload.phases.iter().flat_map(|phase| &phase.bursts) {
        ensure!(
            workload.collections.contains_key(name),
            "bursts.{name} names no collection"
        );
        ensure!(*factor >= 0.0, "bursts.{name} is below zero");
    }
    for fault in workload.phases.iter().flat_map(|phase| &phase.faults) {
        validate_fault(fault)?;
    }
    for (name, class) in workload.phases.iter().flat_map(|phase| &phase.readers) {
        validate_class(workload, class).with_context(|| format!("readers.{name}"))?;
        let first = &workload.phases[0].readers[name];
        ensure!(
            class.lifetime_seconds == 0.0 || first.lifetime_seconds > 0.0,
            "readers.{name}: a phase can change lifetime_seconds only if the class has one"
        );
        let Class {
            count,
            rate,
            retry,
            initial,
            after_break,
            lifetime_seconds,
            ..
        } = *first;
        ensure!(
            Class {
                count,
                rate,
                retry,
                initial,
                after_break,
                lifetime_seconds,
                ..class.clone()
            } == *first,
            "readers.{name}: a phase can change only count, rate, retry, initial, after_break and lifetime_seconds"
        );
    }
    Ok(())
}

fn validate_recorded(workload: &Workload, collection: &CollectionSpec) -> Result<()> {
    ensure!(
        matches!(collection.kind, Kind::Pod | Kind::Lease),
        "only pods and leases can be recorded"
    );
    ensure!(!collection.random, "recorded objects cannot be random");
    let largest = recorded::largest_bytes(collection.kind);
    ensure!(
        collection.mean_bytes <= largest,
        "mean_bytes is above the largest recorded object's {largest}"
    );
    ensure!(
        workload.nodes <= recorded::MOST_NODES,
        "recorded objects can name at most {} nodes",
        recorded::MOST_NODES
    );
    Ok(())
}

fn validate_fault(fault: &Fault) -> Result<()> {
    use FaultKind::{BadLink, SlowCache, SlowServer};
    match fault.kind {
        SlowCache | SlowServer => ensure!(
            fault.speed.is_some_and(|speed| speed > 0.0 && speed < 1.0),
            "slow-server or slow-cache needs a speed between 0 and 1"
        ),
        _ => ensure!(
            fault.speed.is_none(),
            "only slow-server or slow-cache has a speed"
        ),
    }
    ensure!(
        fault.on.is_some() == matches!(fault.kind, SlowServer | BadLink),
        "slow-server and bad-link need `on`, and no other fault has it"
    );
    let flaws = [
        ("loss_percent", fault.loss_percent, 100.0),
        ("mb_per_second", fault.mb_per_second, 100_000.0),
        ("delay_ms", fault.delay_ms, 60_000.0),
    ];
    ensure!(
        flaws.iter().any(|(_, value, _)| value.is_some()) == (fault.kind == BadLink),
        "bad-link needs loss_percent, mb_per_second or delay_ms, and no other fault has them"
    );
    for (name, value, most) in flaws {
        let is_sound = value.is_none_or(|value| value > 0.0 && value <= most);
        ensure!(is_sound, "{name} must be above 0 and at most {most}");
    }
    Ok(())
}

fn validate_class(workload: &Workload, class: &Class) -> Result<()> {
    if class.readers() == 0 {
        return Ok(());
    }
    let collection = workload
        .collections
        .get(&class.collection)
        .filter(|spec| spec.objects > 0);
    let collection = collection
        .with_context(|| format!("no collection named {} has objects", class.collection))?;
    ensure!(
        class.select != Select::Node || collection.kind == Kind::Pod,
        "only pods have a node"
    );
    let by_label = matches!(
        class.select,
        Select::LabelEquals | Select::LabelBelow | Select::LabelDiffers
    );
    ensure!(
        !(by_label && collection.recorded && collection.kind == Kind::Lease),
        "recorded leases have no labels"
    );
    ensure!(
        class.select != Select::ClusterIp || collection.kind == Kind::Service,
        "only services have a cluster IP"
    );
    ensure!(
        class.select != Select::KubeProxy
            || matches!(collection.kind, Kind::Service | Kind::EndpointSlice),
        "kube-proxy selects only among services and endpoint slices"
    );
    ensure!(
        class.select != Select::UidRange || class.shards > 0,
        "select = \"uid-range\" needs shards"
    );
    ensure!(
        class.dialer != Dialing::Go
            || (class.protocol == Protocol::Http2 && class.stall_seconds == 0.0),
        "dialer = \"go\" needs protocol = \"http2\", and readers that do not stall"
    );
    ensure!(
        !class.own_certificate || matches!(class.protocol, Protocol::Http1 | Protocol::Http2),
        "only readers over HTTP can have their own certificate"
    );
    ensure!(
        class.action != Action::Download
            || (matches!(class.protocol, Protocol::Http1 | Protocol::Http2)
                && class.page == 0
                && class.behind == 0),
        "a download is one whole list of the present over HTTP"
    );
    ensure!(
        class.action != Action::Get || class.select == Select::Name,
        "a get needs select = \"name\""
    );
    ensure!(
        class.action != Action::Replay || class.behind > 0,
        "a replay needs behind"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Retry;

    #[test]
    fn every_built_in_workload_loads_and_its_headline_names_its_phases() {
        for name in built_in() {
            let workload = load(name, &[], 0.01).unwrap_or_else(|error| panic!("{error:#}"));
            for figure in &workload.headline {
                let phase = figure.split('.').next().unwrap();
                assert!(
                    workload.phases.iter().any(|known| known.name == phase),
                    "{name}: {figure}"
                );
            }
        }
    }

    #[test]
    fn overrides_reach_classes_and_phases_and_scale_spares_controllers() {
        let overrides = [
            "clients.retry=client-go".into(),
            "phase.restart.seconds=7".into(),
        ];
        let workload = load("tidewater", &overrides, 0.1).unwrap();
        let restart = workload
            .phases
            .iter()
            .find(|phase| phase.name == "restart")
            .unwrap();
        assert_eq!(restart.seconds, 7.0);
        assert_eq!(restart.readers["agents"].retry, Retry::ClientGo);
        assert_eq!(
            (
                restart.readers["agents"].count,
                restart.readers["controllers"].count
            ),
            (800, 20)
        );
        assert_eq!(workload.collections["pods"].objects, 40_000);
    }

    #[test]
    fn scale_spares_the_collections_that_every_node_copies() {
        let [full, tenth] = [1.0, 0.1].map(|scale| load("nodes", &[], scale).unwrap());
        for (name, share) in [
            ("services", 1),
            ("slices", 1),
            ("secrets", 10),
            ("pods", 10),
        ] {
            assert_eq!(
                full.collections[name].objects,
                share * tenth.collections[name].objects
            );
        }
    }

    #[test]
    fn a_misspelt_override_is_refused_by_name() {
        for (assignment, word) in [
            ("readers.agents.cuont=1", "cuont"),
            ("phase.nap.seconds=1", "nap"),
        ] {
            let error = load("tidewater", &[assignment.into()], 1.0).unwrap_err();
            assert!(format!("{error:#}").contains(word), "{error:#}");
        }
    }
}
