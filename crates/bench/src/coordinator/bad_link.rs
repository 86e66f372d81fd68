//! Makes one server's link lose packets, carry less, or take longer.
//!
//! The server needs a network namespace of its own name, with a link that has that name outside and is
//! `eth0` inside. `scripts/machines` starts such a cluster.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::libc;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use crate::clock;
use crate::workload::Fault;

/// The commands that mend the link. They run on drop, so also if the phase or the run ends first.
#[derive(Default)]
struct Repairs {
    commands: Vec<String>,
    /// Keeps the detour there until they have run.
    device: Option<File>,
}

impl Drop for Repairs {
    fn drop(&mut self) {
        for error in self
            .commands
            .iter()
            .filter_map(|command| run(command).err())
        {
            eprintln!("a link stays faulty: {error:#}");
        }
    }
}

fn run(command: &str) -> Result<()> {
    let mut words = command.split_whitespace();
    let program = words.next().context("a command is empty")?;
    let output = Command::new(program).args(words).output();
    let output = output.with_context(|| format!("bad-link needs the program {program}"))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command}: {complaint}");
    Ok(())
}

/// Spoils the link of the server `name` for as long as `fault` lasts.
pub async fn spoil(name: &str, fault: &Fault) -> Result<()> {
    ensure!(
        Path::new("/run/netns").join(name).is_file(),
        "bad-link needs a network namespace for {name}: play this workload with scripts/machines"
    );
    let (inside, mut repairs) = (format!("ip netns exec {name}"), Repairs::default());
    for (at, link) in [("", name), (&inside, "eth0")] {
        if let Some(rate) = fault.mb_per_second {
            // The bucket must hold the largest packet, and what a late timer owes.
            let (rate, burst) = (rate * 1e6, (rate * 2e3).max(80e3));
            let bucket = format!("tbf rate {rate:.0}bps burst {burst:.0} latency 50ms");
            run(&format!("{at} tc qdisc add dev {link} root {bucket}"))?;
            repairs
                .commands
                .push(format!("{at} tc qdisc delete dev {link} root"));
        }
        if let Some(percent) = fault.loss_percent {
            // They are dropped where they arrive, so that no sender is told.
            let (table, share) = (format!("ip loss-{name}"), (percent * 100.0).ceil() - 1.0);
            run(&format!(
                "{at} nft add table {table} ; \
                 add chain {table} arriving {{ type filter hook prerouting priority 0 ; }} ; \
                 add rule {table} arriving iifname {link} numgen random mod 10000 <= {share} drop"
            ))?;
            repairs
                .commands
                .push(format!("{at} nft delete table {table}"));
        }
    }
    let delaying = match fault.delay_ms {
        Some(delay_ms) => {
            let detour = open_detour(name, &inside, &mut repairs)?;
            let delay = Duration::from_secs_f64(delay_ms / 1e3);
            tokio::spawn(hand_back_later(detour, delay))
        }
        None => tokio::spawn(std::future::pending()),
    };
    tokio::select! {
        () = clock::sleep_seconds(fault.seconds) => Ok(()),
        ended = AbortOnDropHandle::new(delaying) => ended?.context("delaying packets"),
    }
}

/// Routes all that the server sends through a TUN device. Not every kernel has netem.
fn open_detour(name: &str, inside: &str, repairs: &mut Repairs) -> Result<File> {
    let (device, link) = new_tun_device().context("opening /dev/net/tun")?;
    run(&format!("ip link set {link} netns {name} name detour"))?;
    for command in [
        "sysctl net.ipv4.ip_forward=1 net.ipv4.conf.detour.accept_local=1",
        "sysctl net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.detour.rp_filter=0",
        "sysctl net.ipv4.conf.eth0.rp_filter=0",
        "ip link set detour mtu 65000 txqueuelen 20000 up",
        "ip route add default dev detour table 100",
        "ip rule add iif lo table 100",
    ] {
        run(&format!("{inside} {command}"))?;
    }
    repairs
        .commands
        .push(format!("{inside} ip rule delete iif lo table 100"));
    repairs
        .commands
        .push(format!("{inside} ip link delete detour"));
    repairs.device = Some(device.try_clone()?);
    Ok(device)
}

/// Also returns the name that the kernel has chosen.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no dependency wraps TUNSETIFF")]
fn new_tun_device() -> io::Result<(File, String)> {
    let mut options = File::options();
    let options = options.read(true).write(true);
    let device = options
        .custom_flags(libc::O_NONBLOCK)
        .open("/dev/net/tun")?;
    // SAFETY: `ifreq` is plain data, and the kernel ends the name that it writes there with a zero.
    unsafe {
        let mut request: libc::ifreq = std::mem::zeroed();
        request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as _;
        if libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &raw mut request) != 0 {
            return Err(io::Error::last_os_error());
        }
        let name = std::ffi::CStr::from_ptr(request.ifr_name.as_ptr());
        Ok((device, name.to_string_lossy().into_owned()))
    }
}

#[cfg(not(target_os = "linux"))]
fn new_tun_device() -> io::Result<(File, String)> {
    Err(io::ErrorKind::Unsupported.into())
}

#[allow(unsafe_code, reason = "tokio has no safe way to wait for a device")]
async fn hand_back_later(device: File, delay: Duration) -> io::Result<()> {
    // SAFETY: a `File` keeps its descriptor open and unchanged.
    let device = unsafe { AsyncFd::register(device) }?;
    let (mut buffer, mut held) = (vec![0; 1 << 16], VecDeque::<(Instant, Vec<u8>)>::new());
    loop {
        while let Some((_, packet)) = held.pop_front_if(|(due, _)| *due <= Instant::now()) {
            device.get_ref().write_all(&packet)?;
        }
        let next_due = held.front().map(|(due, _)| *due);
        tokio::select! {
            () = sleep_until(next_due.unwrap_or_else(Instant::now)), if next_due.is_some() => {}
            length = device.async_io(Interest::READABLE, |mut it| it.read(&mut buffer)) => {
                held.push_back((Instant::now() + delay, buffer[..length?].to_vec()));
            }
        }
    }
}
