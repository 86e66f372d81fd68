//! One request, and what has been learnt about it so far.

use std::sync::Arc;
use std::time::SystemTime;

use http::request::Parts;
use tidemark_clients::Meter;
use tidemark_net::Peer;

use crate::apiservers::Subjects;
use crate::attributes::{Attributes, Verb};
use crate::caller::User;
use crate::passed_watch::PassedWatch;

pub struct Visit<'a> {
    pub peer: &'a Peer,
    pub request: &'a Parts,
    pub arrived: SystemTime,
    /// What it asks for, if it is a read that memory might answer.
    pub read: Option<&'a Attributes>,
    /// How to relay it, if it is a watch.
    pub watch: Option<PassedWatch>,
    /// The client authorities that kube-apiserver named when it arrived.
    pub authorities: Arc<Subjects>,
    /// Who is calling, once that is known.
    pub user: Option<Arc<User>>,
    /// Whether the user is known to be allowed the read.
    pub is_allowed: bool,
    /// Counts it, from when memory is first tried.
    pub meter: Option<Arc<Meter>>,
}

impl Visit<'_> {
    /// Whatever is not a list or a watch counts as a get.
    pub fn verb(&self) -> Verb {
        self.read.map_or(Verb::Get, |read| read.verb)
    }
}
