//! The stream on which one peer's frames arrive.

use std::convert::Infallible;
use std::sync::Arc;

use prost::Message;
use tidemark_proto::OLDEST_PROTOCOL;
use tokio::sync::mpsc;
use tokio::time::timeout;
use tonic::{Code, Status};

use super::Event;
use crate::MemberId;
use crate::node::Shared;
use crate::parts::Joiner;
use crate::wire::frame::Body;
use crate::wire::{Frame, Report, Subscription};

/// How a stream ends whose peer is of too old a release. No member answers with this code.
const OUTDATED: Code = Code::AlreadyExists;

pub struct Link {
    pub shared: Arc<Shared>,
    pub events: mpsc::UnboundedSender<Event>,
    pub subscription: Subscription,
    pub peer: MemberId,
    pub url: String,
    /// Tells this link's frames from those of one that it replaced.
    pub number: u64,
}

impl Drop for Link {
    fn drop(&mut self) {
        self.publish_refusal(None);
    }
}

impl Link {
    /// Keeps one stream open, for ever.
    pub async fn run(self) {
        let mut last_failure = None;
        loop {
            let mut heard = false;
            let Err(failure) = self.listen(&mut heard).await;
            let is_outdated = failure.code() == OUTDATED;
            self.publish_refusal(is_outdated.then(|| failure.message().to_owned()));
            if heard || last_failure != Some(failure.code()) {
                let cause =
                    std::iter::successors(Some(&failure as &dyn std::error::Error), |error| {
                        error.source()
                    });
                let cause = cause
                    .skip(1)
                    .last()
                    .map_or(failure.message().to_owned(), ToString::to_string);
                tracing::info!(url = self.url, cause, "cannot hear a member");
            }
            last_failure = Some(failure.code());
            if !heard {
                if failure.code() != Code::DeadlineExceeded {
                    drop(self.events.send(Event::Refused(self.peer)));
                }
                tokio::time::sleep(self.shared.config.tick()).await;
            }
        }
    }

    /// Tells the operator why the peer is refused, or that it no longer is.
    fn publish_refusal(&self, refusal: Option<String>) {
        self.shared.status.send_if_modified(|status| {
            let outdated = &mut status.outdated_members;
            if outdated.get(&self.peer) == refusal.as_ref() {
                return false;
            }
            match refusal {
                Some(refusal) => {
                    tracing::error!("{refusal}");
                    outdated.insert(self.peer, refusal)
                }
                None => outdated.remove(&self.peer),
            };
            (self.shared.metrics.outdated_members).set(outdated.len() as i64);
            true
        });
    }

    fn check_release(&self, report: &Report) -> Result<(), Status> {
        let reached = self.shared.status.borrow().lowest_version;
        let membership = self.shared.membership.lock();
        let least = membership
            .as_ref()
            .map_or(0, |it| it.least_version_of(self.peer));
        let (release, remedy) = match report.version {
            ..OLDEST_PROTOCOL => ("a release before 0.7.0", "0.7.0 or later"),
            version if version < least.max(reached) => (
                "an older release than all members had reached",
                "this release",
            ),
            _ => return Ok(()),
        };
        let name = &report.name;
        let refusal = format!(
            "tidemark: member {name} runs {release}, and is refused; restart it with {remedy}"
        );
        Err(Status::new(OUTDATED, refusal))
    }

    async fn listen(&self, heard: &mut bool) -> Result<Infallible, Status> {
        let limit = self.shared.config.silence_limit();
        let silent = |_| Status::deadline_exceeded("it has gone silent");
        let mut client = self.shared.dial(&self.url)?;
        let opened = timeout(limit, client.subscribe(self.subscription.clone())).await;
        let mut frames = opened.map_err(silent)??.into_inner();
        let mut joiner = Joiner::default();
        loop {
            let frame = timeout(limit, frames.message()).await.map_err(silent)??;
            let mut frame = frame.ok_or_else(|| Status::unavailable("it closed the stream"))?;
            if let Some(Body::Part(part)) = &mut frame.body
                && let Some(whole) = joiner.push(std::mem::take(part))?
            {
                frame =
                    Frame::decode(whole).map_err(|error| Status::internal(error.to_string()))?;
            }
            // A kind of frame from a later version is skipped.
            let Some(body) = frame.body else { continue };
            if matches!(&body, Body::Report(report) if report.id != self.peer) {
                return Err(Status::failed_precondition(
                    "another member answers at its address",
                ));
            }
            if let Body::Report(report) = &body {
                self.check_release(report)?;
            }
            if !std::mem::replace(heard, true) {
                self.publish_refusal(None);
            }
            drop(self.events.send(Event::Frame {
                from: self.peer,
                link: self.number,
                body,
            }));
        }
    }
}
