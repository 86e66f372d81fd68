//! The gateway between a scripted cache and a scripted kube-apiserver. The compatibility suite
//! tests it with real ones.

mod apiserver;
mod audit;
mod authorities;
mod fallback;
mod floors;
mod forwarded_lists;
mod kinds;
mod long_past;
mod memory;
mod passing;
mod peers;
mod processes;
mod resumes;
mod returned;
mod rights;
mod second_tries;
mod standbys;
mod startup;
mod watch_timeouts;
mod world;
