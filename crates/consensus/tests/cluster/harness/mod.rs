//! A cluster whose members are numbered from 0.

pub mod ledger;
pub mod network;
pub mod seeded;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidemark_consensus::{
    Config, Disk, Fatal, MemoryDisk, Node, Order, OrderGuard, Phase, Resolution, Status,
};
use tidemark_net::Caller;
use tokio::sync::watch;

use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use self::ledger::{Ledger, Page, command};
use self::network::{Network, url};

/// Small, so that a few hundred writes bring snapshots and trimming.
pub const SNAPSHOT_LOG_BYTES: u64 = 32 << 10;
pub const COMMAND_BYTES: usize = 200;
/// Simulated time within which anything that should happen does.
pub const PATIENCE: Duration = Duration::from_secs(10);

pub struct Cluster {
    pub network: Network,
    pub random: StdRng,
    pub members: Vec<Member>,
    /// Whether members that start from now on may grow from one or shrink to one, as 0.5.0 could.
    pub resizes_freely: bool,
    /// What a careless operator tells every process that starts from now on. Random faults then reach
    /// all that only an order allows.
    standing_orders: Vec<Order>,
    /// In place of the default, which is too short for any round on this network to have reserves.
    commit_delay: Option<Duration>,
    next_value: u64,
    began: Instant,
}

pub struct Member {
    pub disk: MemoryDisk,
    pub version: u32,
    /// How far its clock is ahead.
    pub clock_lead: Duration,
    /// Its command line's name and list.
    name: String,
    listed: BTreeMap<String, String>,
    process: Option<Process>,
    has_booted: bool,
    /// Whether the operator has emptied its disk, and so says that it is lost.
    was_wiped: bool,
}

struct Process {
    client: Client,
    shutdown: CancellationToken,
    frozen: watch::Sender<bool>,
    runner: AbortOnDropHandle<Result<(), Fatal>>,
    _server: AbortOnDropHandle<()>,
    orders: Vec<AbortOnDropHandle<()>>,
    _standing_orders: Vec<OrderGuard>,
}

#[derive(Clone)]
pub struct Client {
    pub node: Node<usize>,
    pub published: Arc<Mutex<Page>>,
    pub error: Arc<AtomicU64>,
}

impl Client {
    pub async fn read(&self) -> Result<Vec<u64>, tidemark_consensus::Error> {
        self.node.read_barrier().await?;
        Ok(self.published.lock().values.clone())
    }
}

pub fn name(member: usize) -> String {
    format!("m{member}")
}

pub fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

impl Cluster {
    /// A cluster of which no member runs yet.
    pub fn stopped(size: usize, seed: u64) -> Self {
        drop(
            tracing_subscriber::fmt()
                .with_test_writer()
                .without_time()
                .try_init(),
        );
        let random = StdRng::seed_from_u64(seed);
        let mut cluster = Self {
            network: Network::new(seed),
            random,
            members: Vec::new(),
            resizes_freely: false,
            standing_orders: Vec::new(),
            commit_delay: None,
            next_value: 0,
            began: Instant::now(),
        };
        for _ in 0..size {
            cluster.prepare_member(size);
        }
        cluster
    }

    pub async fn start(size: usize, seed: u64) -> Self {
        let mut cluster = Self::stopped(size, seed);
        cluster.start_all();
        cluster.settle().await;
        cluster
    }

    pub async fn start_with_commit_delay(size: usize, seed: u64, delay: Duration) -> Self {
        let mut cluster = Self::stopped(size, seed);
        cluster.commit_delay = Some(delay);
        cluster.start_all();
        cluster.settle().await;
        cluster
    }

    /// A cluster that gets into the states which 0.5.0 allowed, until `resizes_freely` is cleared.
    pub async fn start_resizable(size: usize, seed: u64) -> Self {
        let mut cluster = Self::stopped(size, seed);
        cluster.resizes_freely = true;
        cluster.start_all();
        cluster.settle().await;
        cluster
    }

    /// Has the operator vouch for every disk that a process starts with from now on.
    pub fn with_careless_operator(self) -> Self {
        let standing_orders = vec![Order::FoundFromDisk, Order::DiskLost];
        Self {
            standing_orders,
            ..self
        }
    }

    /// Adds a machine whose command line lists members `0..listed`.
    pub fn prepare_member(&mut self, listed: usize) -> usize {
        let disk = MemoryDisk::default();
        disk.set_sync_delay(Duration::from_millis(2));
        let listed = (0..listed)
            .map(|member| (name(member), url(member)))
            .collect();
        self.members.push(Member {
            disk,
            version: tidemark_proto::PROTOCOL,
            clock_lead: Duration::ZERO,
            name: name(self.members.len()),
            listed,
            process: None,
            has_booted: false,
            was_wiped: false,
        });
        self.members.len() - 1
    }

    /// Puts every machine on every command line, from its next start.
    pub fn list_everyone(&mut self) {
        let everyone = (0..self.members.len()).map(|member| (name(member), url(member)));
        for member in &mut self.members {
            member.listed = everyone.clone().collect();
        }
    }

    /// Puts only `listed` on the command line of `member`, from its next start.
    pub fn list_only(&mut self, member: usize, listed: impl IntoIterator<Item = usize>) {
        let listed = listed.into_iter().map(|other| (name(other), url(other)));
        self.members[member].listed = listed.collect();
    }

    /// Gives `to` the name of `from`, on every command line but that of `from`.
    pub fn pass_name(&mut self, from: usize, to: usize) {
        self.members[to].name = name(from);
        for member in (0..self.members.len()).filter(|member| *member != from) {
            self.members[member].listed.insert(name(from), url(to));
        }
    }

    /// Moves a stopped member and its disk to the idle machine `to`. Each other member learns the new
    /// URL from its command line, at its next start.
    pub fn move_member(&mut self, from: usize, to: usize) {
        assert!(!self.is_running(from) && !self.is_running(to));
        self.members.swap(from, to);
        let name = self.members[to].name.clone();
        for member in &mut self.members {
            member.listed.insert(name.clone(), url(to));
        }
    }

    /// Adds an empty machine that takes over the name, the command line and the URL of `member`.
    pub fn prepare_double(&mut self, member: usize) -> usize {
        let double = self.prepare_member(0);
        self.members[double].name = name(member);
        self.members[double].listed = self.members[member].listed.clone();
        self.network.redirect(0..double, member, double);
        double
    }

    /// Cuts all links between `side` and the rest.
    pub fn split(&self, side: &[usize]) {
        for other in (0..self.members.len()).filter(|other| !side.contains(other)) {
            for member in side {
                self.network.cut(*member, other);
                self.network.cut(other, *member);
            }
        }
    }

    pub async fn until_serving(&self, member: usize) {
        let serves = || self.status(member).phase == Phase::Serving;
        self.until(&format!("member {member} serves"), serves).await;
    }

    /// Removes the stopped `member`, and adds one with no name at the URL of `successor`, as
    /// `tidemark member replace` does.
    pub async fn replace(&self, member: usize, successor: usize) {
        let leader = self.settle().await;
        let (node, members) = (self.node(leader), self.status(leader).members);
        let id = members.iter().find(|it| it.url == url(member)).unwrap().id;
        node.remove_member(id).await.unwrap();
        let added = node.add_member(String::new(), url(successor), false);
        added.await.unwrap();
    }

    /// Stops `member`, and does what `tidemark member suspend` does.
    pub async fn suspend(&mut self, member: usize) {
        self.terminate(member).await.unwrap();
        self.replace(member, member).await;
    }

    /// How many voters `member` lists.
    pub fn voters(&self, member: usize) -> usize {
        let members = self.status(member).members;
        members.iter().filter(|it| !it.is_learner).count()
    }

    pub async fn lead(&self, member: usize, among: &[usize]) {
        let leader = || among.iter().find(|it| self.status(**it).is_leader());
        self.until("one leads", || leader().is_some()).await;
        let node = self.node(*leader().unwrap());
        node.transfer_leadership(self.status(member).id)
            .await
            .unwrap();
    }

    pub fn config(&mut self, member: usize) -> Config {
        let config = Config::new(
            self.members[member].name.clone(),
            self.members[member].listed.clone(),
            self.random.random(),
        );
        Config {
            snapshot_log_bytes: SNAPSHOT_LOG_BYTES,
            resizes_freely: self.resizes_freely,
            commit_delay: self.commit_delay.unwrap_or(config.commit_delay),
            version: self.members[member].version,
            started_at: UNIX_EPOCH + self.began.elapsed() + self.members[member].clock_lead,
            ..config
        }
    }

    pub fn start_all(&mut self) {
        for member in 0..self.members.len() {
            if !self.is_running(member) {
                self.boot(member);
            }
        }
    }

    pub fn boot(&mut self, member: usize) {
        self.boot_serving(member, Caller::anonymous());
    }

    /// Starts a member that sees all its callers as `identity`.
    pub fn boot_serving(&mut self, member: usize, identity: Caller) {
        assert!(!self.is_running(member));
        let ledger = Ledger::default();
        let (published, error) = (ledger.published.clone(), ledger.error.clone());
        let disk = Arc::new(self.members[member].disk.clone());
        let (node, runner) = Node::new(
            self.config(member),
            ledger,
            disk,
            self.network.dialer(member),
        );
        let _server =
            AbortOnDropHandle::new(tokio::spawn(self.network.serve(member, &node, identity)));
        let (shutdown, frozen) = (CancellationToken::new(), watch::Sender::new(false));
        let running = freezable(runner.run(shutdown.clone()), frozen.subscribe());
        let runner = AbortOnDropHandle::new(tokio::spawn(
            running.instrument(tracing::info_span!("m", member)),
        ));
        self.members[member].process = Some(Process {
            _standing_orders: Vec::from_iter(self.standing_orders.iter().map(|it| node.order(*it))),
            client: Client {
                node,
                published,
                error,
            },
            shutdown,
            frozen,
            runner,
            _server,
            orders: Vec::new(),
        });
        if self.members[member].was_wiped && self.files(member, "member").is_empty() {
            self.order(member, Order::DiskLost);
        }
        if std::mem::replace(&mut self.members[member].has_booted, true) {
            // A store is founded once, and not at every start.
        } else if self.files(member, "").is_empty() {
            self.order(member, Order::Found);
        } else if self.members[member].listed.len() > 1 {
            self.order(member, Order::FoundFromDisk);
        }
    }

    /// Keeps an order in force until the member has a leader, as the operator's command does.
    pub fn order(&mut self, member: usize, order: Order) {
        let node = self.node(member);
        let order = node.order(order);
        let command = tokio::spawn(async move {
            let is_led = |it: &Status| it.leader.is_some() && it.history != 0;
            drop(node.status().wait_for(is_led).await);
            drop(order);
        });
        let process = self.members[member].process.as_mut().unwrap();
        process.orders.push(AbortOnDropHandle::new(command));
    }

    /// Ends the process; what it wrote stays in the page cache.
    pub async fn kill(&mut self, member: usize) {
        let process = self.members[member].process.take().expect("it is running");
        process.runner.abort();
        if let Err(error) = process.runner.await {
            assert!(error.is_cancelled(), "member {member} panicked");
        }
    }

    pub async fn cut_power(&mut self, member: usize) {
        self.kill(member).await;
        self.members[member].disk.lose_power(self.random.random());
    }

    /// Stops the member as SIGTERM does.
    pub async fn terminate(&mut self, member: usize) -> Result<(), Fatal> {
        self.process(member).shutdown.cancel();
        self.exit_of(member).await
    }

    /// Waits for the member to end by itself.
    pub async fn exit_of(&mut self, member: usize) -> Result<(), Fatal> {
        let mut process = self.members[member].process.take().expect("it is running");
        timeout(PATIENCE, &mut process.runner)
            .await
            .expect("it should have stopped")
            .unwrap()
    }

    pub fn has_exited(&self, member: usize) -> bool {
        self.is_running(member) && self.process(member).runner.is_finished()
    }

    pub fn set_frozen(&self, member: usize, frozen: bool) {
        self.process(member).frozen.send_replace(frozen);
    }

    pub fn wipe(&mut self, member: usize) {
        self.members[member].disk = MemoryDisk::default();
        self.members[member].was_wiped = true;
    }

    pub fn isolate(&self, member: usize) {
        for other in 0..self.members.len() {
            self.network.cut(member, other);
            self.network.cut(other, member);
        }
    }

    fn process(&self, member: usize) -> &Process {
        self.members[member]
            .process
            .as_ref()
            .expect("it is running")
    }

    pub fn is_running(&self, member: usize) -> bool {
        self.members[member].process.is_some()
    }

    pub fn running(&self) -> Vec<usize> {
        (0..self.members.len())
            .filter(|member| self.is_running(*member))
            .collect()
    }

    pub fn client(&self, member: usize) -> Client {
        self.process(member).client.clone()
    }

    pub fn node(&self, member: usize) -> Node<usize> {
        self.client(member).node
    }

    pub fn status(&self, member: usize) -> Status {
        self.node(member).status().borrow().clone()
    }

    pub fn files(&self, member: usize, prefix: &str) -> Vec<String> {
        self.members[member]
            .disk
            .list()
            .unwrap()
            .into_iter()
            .filter(|name| name.starts_with(prefix))
            .collect()
    }

    pub async fn until(&self, what: &str, holds: impl Fn() -> bool) {
        let waiting = async {
            while !holds() {
                sleep(Duration::from_millis(5)).await;
            }
        };
        if timeout(PATIENCE, waiting).await.is_err() {
            let describe = |member| (member, self.status(member), self.node(member).progress());
            panic!(
                "never happened: {what}\n{:#?}",
                self.running().into_iter().map(describe).collect::<Vec<_>>()
            );
        }
    }

    /// Waits until all running members serve under one running leader, and returns it.
    pub async fn settle(&self) -> usize {
        let leader = || {
            let leader = self
                .running()
                .into_iter()
                .find(|member| self.status(*member).is_leader())?;
            let follows = |member| {
                let status = self.status(member);
                status.phase == Phase::Serving && status.leader == Some(self.status(leader).id)
            };
            self.running().into_iter().all(follows).then_some(leader)
        };
        self.until("all serve under one leader", || leader().is_some())
            .await;
        leader().unwrap()
    }

    /// The leader and two followers.
    pub async fn roles(&self) -> (usize, usize, usize) {
        let (leader, size) = (self.settle().await, self.members.len());
        (leader, (leader + 1) % size, (leader + 2) % size)
    }

    /// Writes the next `count` of the values 0, 1, 2, ...
    pub async fn write(&mut self, member: usize, count: u64) {
        for value in self.next_value..self.next_value + count {
            self.node(member)
                .propose(command(value, COMMAND_BYTES))
                .await
                .unwrap();
        }
        self.next_value += count;
    }

    /// Checks that every running member holds exactly what [`write`](Self::write) wrote.
    pub async fn assert_holds_all_writes(&self) {
        self.assert_holds(&(0..self.next_value).collect::<Vec<_>>())
            .await;
    }

    pub async fn assert_holds(&self, values: &[u64]) {
        let history = self.status(self.settle().await).history;
        for member in self.running() {
            assert_eq!(
                self.client(member).read().await.unwrap(),
                values,
                "member {member}"
            );
            assert_eq!(
                self.client(member).published.lock().history,
                history,
                "member {member}"
            );
        }
    }

    /// Checks that a member goes on refusing everything, and returns its reason.
    pub async fn assert_waits(&self, member: usize) -> String {
        match self.phase_while_refusing(member).await {
            Phase::Waiting(reason) => reason,
            phase => panic!("member {member} is {phase}"),
        }
    }

    /// Checks that a member goes on refusing everything, and asks for a choice between histories.
    pub async fn assert_pauses(&self, member: usize) -> String {
        match self.phase_while_refusing(member).await {
            Phase::Paused(reason) => reason,
            phase => panic!("member {member} is {phase}"),
        }
    }

    async fn phase_while_refusing(&self, member: usize) -> Phase {
        sleep(PATIENCE).await;
        let refused = Some(tidemark_consensus::Error::Recovering);
        assert_eq!(self.node(member).read_barrier().await.err(), refused);
        assert_eq!(
            self.node(member).propose(command(0, 8)).await.err(),
            refused
        );
        self.status(member).phase
    }

    /// What `tidemark resolve` sends, if it reaches only `reached` and discards every other history that they know.
    pub fn resolution(&self, keep: u64, reached: &[usize]) -> Resolution {
        let statuses = Vec::from_iter(reached.iter().map(|it| self.status(*it)));
        let known = statuses.iter().flat_map(|it| {
            let others = it.rivals.iter().chain(&it.predecessors);
            others.chain(it.discarded.keys()).chain([&it.history])
        });
        let discard = BTreeSet::from_iter(known.copied().filter(|it| ![0, keep].contains(it)));
        Resolution {
            keep,
            discard: discard.into_iter().collect(),
            round: statuses.iter().map(|it| it.last_round).max().unwrap() + 1,
            issued: 0,
        }
    }

    /// Tells only `reached` to keep the history of `kept`.
    pub async fn resolve_among(&self, kept: usize, reached: &[usize]) {
        let resolution = self.resolution(self.status(kept).history, reached);
        for member in reached {
            let node = self.node(*member);
            node.resolve(resolution.clone()).await.unwrap();
        }
    }

    /// Tells every running member to keep the history of `kept`.
    pub async fn resolve(&self, kept: usize) {
        self.resolve_among(kept, &self.running()).await;
    }
}

/// Stops polling `work` while `frozen`, so that its inputs pile up as they do under SIGSTOP.
async fn freezable<T>(work: impl Future<Output = T>, mut frozen: watch::Receiver<bool>) -> T {
    let mut work = std::pin::pin!(work);
    loop {
        tokio::select! {
            biased;
            Ok(()) = async { frozen.wait_for(|frozen| *frozen).await.map(drop) } => {}
            output = &mut work => return output,
        }
        drop(frozen.wait_for(|frozen| !frozen).await);
    }
}
