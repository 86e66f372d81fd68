//! Decides where a read goes, from what has been found out about it. It reads no clock and no state.

use http::StatusCode;

use crate::attributes::{Attributes, Verb};
use crate::fallback::is_urgent;
use crate::refusal::Refusal;

/// Why kube-apiserver answers a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Why {
    NotAPlainRead,
    Table,
    Format,
    Origin,
    /// Its whole kind goes there.
    Kind,
    /// It reads one object, which costs kube-apiserver less than the reviews would.
    OneObject,
    NotAuthenticated,
    NotAllowed,
    /// The cache does not understand an option, a format or a stored value.
    NotSupported,
    NoReview,
    Late,
    NotListedYet,
    EtcdIsDown,
}

impl Why {
    /// Its label in the metrics.
    pub fn label(self) -> &'static str {
        match self {
            Self::NotAPlainRead => "not a plain read",
            Self::Table => "table",
            Self::Format => "format",
            Self::Origin => "origin",
            Self::Kind => "kind",
            Self::OneObject => "one object",
            Self::NotAuthenticated => "not authenticated",
            Self::NotAllowed => "not allowed",
            Self::NotSupported => "not supported",
            Self::NoReview => "no review",
            Self::Late => "late",
            Self::NotListedYet => "not listed yet",
            Self::EtcdIsDown => "etcd is down",
        }
    }

    /// Whether the caller is expected to be turned away. It is to hear that from kube-apiserver, and
    /// nothing from the cache about its revision or its continue token.
    pub fn is_denial(self) -> bool {
        matches!(self, Self::NotAuthenticated | Self::NotAllowed)
    }

    /// Whether it concerns this read alone. The next may come from memory, so the answer must be as
    /// fresh as memory's.
    pub fn stands_in_for_memory(self) -> bool {
        match self {
            Self::NotAllowed | Self::NotSupported => true,
            Self::NoReview | Self::Late | Self::NotListedYet | Self::EtcdIsDown => true,
            Self::NotAPlainRead | Self::Table | Self::Format | Self::Origin => false,
            Self::Kind | Self::OneObject | Self::NotAuthenticated => false,
        }
    }
}

/// What has just been found out about a read.
#[derive(Clone, Copy, Debug)]
pub enum Finding<'a> {
    /// etcd does not answer. Some lists and watches can be answered only with its help.
    EtcdIsDown { needs_etcd: bool },
    /// The first list of its large kind is being put off.
    KindIsUnlisted,
    /// The cache keeps failing to find its kind.
    KindIsUndecided { has_current_copy: bool },
    /// Memory has answered with this status.
    Answer(StatusCode),
    /// The attempt to answer from memory has failed.
    Failure {
        refusal: &'a Refusal,
        is_apiserver_starting: bool,
    },
}

/// Where a read goes next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next {
    /// The client gets what was found: memory's answer, or the failure.
    Client,
    PassOn(Why),
    /// It is passed on if it gets one of the few turns for that.
    FallBack(Why),
    RetryLater(&'static str),
}

pub fn route(read: &Attributes, finding: Finding) -> Next {
    match finding {
        // They would all be waiting at kube-apiserver when etcd comes back. For the other reads it
        // knows best what it can still serve.
        Finding::EtcdIsDown { needs_etcd: true } => Next::RetryLater("etcd does not answer"),
        Finding::EtcdIsDown { .. } => Next::FallBack(Why::EtcdIsDown),
        Finding::KindIsUnlisted => Next::FallBack(Why::NotListedYet),
        Finding::KindIsUndecided {
            has_current_copy: false,
        } if read.is_wide() => {
            Next::RetryLater("the cache is filling, or has lost touch with the store")
        }
        Finding::KindIsUndecided { .. } => Next::FallBack(Why::Late),
        Finding::Answer(status) => match status.as_u16() {
            429 if is_urgent(read) => Next::RetryLater("the cache is busy or behind"),
            200 | 404 | 410 | 429 | 504 => Next::Client,
            _ => Next::PassOn(Why::NotSupported),
        },
        Finding::Failure {
            refusal,
            is_apiserver_starting,
        } => {
            let is_resume = read.verb == Verb::Watch && !read.lists_objects;
            match refusal {
                // A kube-apiserver that is starting fails reviews for a moment. It also remembers no
                // past, so it would have the client list again, which a 429 does not.
                Refusal::NoReview(_) if is_resume && is_apiserver_starting => Next::Client,
                Refusal::NoReview(_) => Next::FallBack(Why::NoReview),
                Refusal::RetryLater(_) | Refusal::KindChanged | Refusal::TryElsewhere
                    if is_urgent(read) =>
                {
                    Next::FallBack(Why::Late)
                }
                // One bad object can end a kind's history again and again, and spares other namespaces.
                Refusal::KindChanged if !read.namespace.is_empty() => Next::FallBack(Why::Late),
                _ => Next::Client,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Next::{Client, FallBack, PassOn, RetryLater};
    use super::*;

    const READS: [&str; 4] = [
        "/api/v1/namespaces/a/pods/b",
        "/api/v1/namespaces/a/pods",
        "/api/v1/pods",
        "/api/v1/pods?watch=1&resourceVersion=5",
    ];

    /// Where a get, a list of a namespace, a list of everything and a resume go.
    fn routes(finding: Finding) -> [Next; 4] {
        READS.map(|uri| {
            let (request, ()) = http::Request::get(uri).body(()).unwrap().into_parts();
            route(&Attributes::of(&request).unwrap(), finding)
        })
    }

    #[test]
    fn memorys_answer_stands_unless_kube_apiserver_may_have_a_better_one() {
        let answer = |code| routes(Finding::Answer(StatusCode::from_u16(code).unwrap()));
        for code in [200, 404, 410, 504] {
            assert_eq!(answer(code), [Client; 4]);
        }
        for code in [400, 406, 500, 503] {
            assert_eq!(answer(code), [PassOn(Why::NotSupported); 4]);
        }
        let busy = RetryLater("the cache is busy or behind");
        assert_eq!(answer(429), [busy, Client, Client, Client]);
    }

    #[test]
    fn a_failure_falls_back_only_where_that_spares_the_client_more_than_it_costs() {
        let (late, unreviewed) = (FallBack(Why::Late), FallBack(Why::NoReview));
        let no_review = Refusal::NoReview(String::new());
        let busy = Refusal::RetryLater(String::new());
        let rows = [
            (&no_review, false, [unreviewed; 4]),
            (
                &no_review,
                true,
                [unreviewed, unreviewed, unreviewed, Client],
            ),
            (&busy, false, [late, Client, Client, Client]),
            (&Refusal::KindChanged, false, [late, late, Client, Client]),
            (&Refusal::AuthoritiesChanged, false, [Client; 4]),
            (&Refusal::ContinueExpired, false, [Client; 4]),
        ];
        for (refusal, is_apiserver_starting, expected) in rows {
            let finding = Finding::Failure {
                refusal,
                is_apiserver_starting,
            };
            assert_eq!(routes(finding), expected, "{finding:?}");
        }
    }

    #[test]
    fn costly_lists_are_kept_from_kube_apiserver_while_the_store_is_out_of_reach() {
        let late = FallBack(Why::Late);
        let filling = RetryLater("the cache is filling, or has lost touch with the store");
        let undecided = |has_current_copy| routes(Finding::KindIsUndecided { has_current_copy });
        assert_eq!(undecided(true), [late; 4]);
        assert_eq!(undecided(false), [late, filling, filling, late]);
        let down = |needs_etcd| routes(Finding::EtcdIsDown { needs_etcd });
        assert_eq!(down(true), [RetryLater("etcd does not answer"); 4]);
        assert_eq!(down(false), [FallBack(Why::EtcdIsDown); 4]);
    }
}
