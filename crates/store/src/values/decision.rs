//! Decides whether a transaction would put a damaged value into a collection. It does no I/O.
//!
//! Nearly always the value alone decides. For a partial object, and for a put that keeps the old
//! value, the version that is there decides. That may change before the write is applied, so such a
//! transaction is [made conditional](Conditional) on it.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_history::{Revision, View};
use tidemark_kube::{Collection, Defect, Verdict, judge, judge_and_outline, judge_overwrite};
use tidemark_kv::{Error, StepResult, TxnOutcome, query};
use tidemark_mvcc::{Command, Vouched};
use tidemark_proto::etcdserverpb::compare::{CompareTarget, TargetUnion};
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::{Compare, PutRequest, RangeRequest, RequestOp, TxnRequest};

use super::collections::Prefixes;
use super::outlines::{MIN_OUTLINED_BYTES, is_worth_keeping};

/// A conditional transaction nests one deeper than its client's, and no member could decode a
/// command that nests 50 deep.
const MAX_CONDITIONAL_DEPTH: usize = 40;
/// The most of stored values that one transaction may have parsed, in about 0.2 s. A request of a
/// few KB can name gigabytes.
const MAX_STORED_BYTES: usize = 32 << 20;

/// A damaged value, and where it was to be written.
#[derive(Debug, thiserror::Error)]
#[error("tidemark: the value for {key:.1024} is refused, since it is no object of {resource}: {defect}{}", self.remedy())]
pub(super) struct Damage {
    key: String,
    resource: String,
    defect: Defect,
}

impl Damage {
    fn new(collection: &Collection, key: &[u8], defect: Defect) -> Box<Self> {
        Box::new(Self {
            key: String::from_utf8_lossy(key).into(),
            resource: collection.resource(),
            defect,
        })
    }

    fn remedy(&self) -> &'static str {
        match self.defect {
            Defect::NoSpec | Defect::NoSpecNorPast => {
                "; write the whole object, with an empty owner if it is to have none"
            }
            _ => "",
        }
    }
}

/// What is to become of a transaction.
pub(super) enum Decision {
    Propose(Outlines),
    ProposeInstead(Command, Conditional),
    Refuse(Box<Damage>),
    /// It passes one of the limits above.
    Exceeds(Error),
}

/// Reads the outcome of a transaction that runs the client's only if the versions that were judged
/// are still there.
pub(super) struct Conditional {
    /// Of a put in a branch that the transaction would not have taken. The put has been replaced
    /// with an operation that fails the whole transaction, should that branch be taken after all.
    averted: Option<Box<Damage>>,
}

/// What became of a client's transaction that was made conditional.
pub(super) enum Fate {
    Ran(Result<TxnOutcome, Error>),
    Refused(Box<Damage>),
    /// Another write came first, and it must be judged again.
    Overtaken,
}

impl Conditional {
    pub fn fate(self, reply: Result<TxnOutcome, Error>) -> Fate {
        match (reply, self.averted) {
            (Err(Error::FutureRevision), Some(damage)) => Fate::Refused(damage),
            (Err(error), _) => Fate::Ran(Err(error)),
            (Ok(mut outer), _) => match outer.results.pop() {
                None => Fate::Overtaken,
                Some(StepResult::Txn(own)) => Fate::Ran(Ok(TxnOutcome {
                    revision: outer.revision,
                    ..own
                })),
                Some(_) => unreachable!("its only operation is the client's transaction"),
            },
        }
    }
}

/// Judges every put in `request`, in whichever branch, by what `view` holds.
pub(super) fn decide(prefixes: &Prefixes, view: &View, request: &TxnRequest) -> Decision {
    let mut check = Check {
        prefixes,
        view,
        judged_against: BTreeMap::new(),
        path: Vec::new(),
        averted: Vec::new(),
        vouched: Vec::new(),
        outlines: Outlines::new(),
        depth: 0,
        stored_bytes: 0,
    };
    match check.txn(request, &|| true) {
        Err(damage) => Decision::Refuse(damage),
        Ok(()) if check.stored_bytes > MAX_STORED_BYTES => {
            Decision::Exceeds(Error::RequestTooLarge)
        }
        Ok(()) if check.judged_against.is_empty() => Decision::Propose(check.outlines),
        Ok(()) if check.depth > MAX_CONDITIONAL_DEPTH => {
            Decision::Exceeds(Error::TooManyOperations)
        }
        Ok(()) => check.conditional(request.clone()),
    }
}

/// The position of an operation among those of both branches, and likewise in each nested transaction.
pub(super) type Path = Vec<usize>;

/// The outlines of those of a transaction's values that have one.
pub(super) type Outlines = BTreeMap<Path, Vec<u8>>;

struct Check<'a> {
    prefixes: &'a Prefixes,
    view: &'a View,
    /// The versions that verdicts rest on. A key that is absent has revision 0.
    judged_against: BTreeMap<Bytes, Revision>,
    path: Path,
    averted: Vec<(Path, Box<Damage>)>,
    /// The partial objects that are good. Readers could not tell that once the history is compacted.
    vouched: Vec<PutRequest>,
    outlines: Outlines,
    depth: usize,
    stored_bytes: usize,
}

impl Check<'_> {
    /// `runs` says whether the transaction would run in this view.
    fn txn(&mut self, txn: &TxnRequest, runs: &dyn Fn() -> bool) -> Result<(), Box<Damage>> {
        let head = &self.view.head;
        let outcome =
            LazyCell::new(|| runs().then(|| txn.compare.iter().all(|it| query::compare(head, it))));
        for (position, operation) in txn.success.iter().chain(&txn.failure).enumerate() {
            let runs = || *outcome == Some(position < txn.success.len());
            self.path.push(position);
            self.depth = self.depth.max(self.path.len());
            match &operation.request {
                Some(Request::RequestTxn(nested)) => self.txn(nested, &runs)?,
                Some(Request::RequestPut(put)) => match self.put(put)? {
                    Some(damage) if runs() => return Err(damage),
                    Some(damage) => self.averted.push((self.path.clone(), damage)),
                    None => {}
                },
                _ => {}
            }
            self.path.pop();
        }
        Ok(())
    }

    /// Fails for a value that is damaged in itself. Returns the damage that rests on the version
    /// which the key has now.
    fn put(&mut self, put: &PutRequest) -> Result<Option<Box<Damage>>, Box<Damage>> {
        let (key, head) = (&put.key, &self.view.head);
        let Some(collection) = &self.prefixes.collection_of(self.view, key) else {
            return Ok(None);
        };
        let old = LazyCell::new(|| head.get(key));
        let mut may_parse_old = || {
            self.stored_bytes += old.map_or(0, |old| old.value.len());
            self.stored_bytes <= MAX_STORED_BYTES
        };
        if put.ignore_value && !may_parse_old() {
            return Ok(None);
        }
        let kept = (put.ignore_value.then(|| *old).flatten()).map(|old| old.value.read());
        let value = match &kept {
            Some(kept) => kept,
            // It fails as it is applied, unless a value has come since, which was judged.
            None if put.ignore_value => return Ok(None),
            None => &put.value[..],
        };
        let verdict = if put.value.len() < MIN_OUTLINED_BYTES {
            judge(collection, key, value)
        } else {
            let (verdict, outline) = judge_and_outline(collection, key, value);
            if is_worth_keeping(&outline, value) {
                self.outlines.insert(self.path.clone(), outline);
            }
            verdict
        };
        let defect = match verdict {
            Verdict::Acceptable => return Ok(None),
            Verdict::Damaged(defect) if put.ignore_value => Some(defect),
            Verdict::Damaged(defect) => return Err(Damage::new(collection, key, defect)),
            Verdict::Partial if !may_parse_old() => return Ok(None),
            Verdict::Partial => old
                .and_then(|old| judge_overwrite(collection, key, value, (&old.value, old.version))),
        };
        let revision = old.map_or(Revision(0), |old| old.mod_revision);
        self.judged_against.insert(key.clone(), revision);
        if defect.is_none() && old.is_some() {
            self.vouched.push(put.clone());
        }
        Ok(defect.map(|defect| Damage::new(collection, key, defect)))
    }

    fn conditional(mut self, mut request: TxnRequest) -> Decision {
        for (path, _) in &self.averted {
            *operation_at(&mut request, path) = Request::RequestRange(RangeRequest {
                key: Bytes::from_static(b"\0"),
                revision: i64::MAX,
                ..RangeRequest::default()
            });
        }
        let is_unchanged = |(key, revision): (Bytes, Revision)| Compare {
            key,
            target: CompareTarget::Mod.into(),
            target_union: Some(TargetUnion::ModRevision(revision.0)),
            ..Compare::default()
        };
        let outer = TxnRequest {
            compare: self.judged_against.into_iter().map(is_unchanged).collect(),
            success: vec![RequestOp {
                request: Some(Request::RequestTxn(request)),
            }],
            failure: Vec::new(),
        };
        let averted = self.averted.pop().map(|(_, damage)| damage);
        Decision::ProposeInstead(
            Command::VouchedTxn(Vouched::new(self.vouched), outer),
            Conditional { averted },
        )
    }
}

fn operation_at<'a>(txn: &'a mut TxnRequest, path: &[usize]) -> &'a mut Request {
    let mut operations = txn.success.iter_mut().chain(&mut txn.failure);
    let operation = operations.nth(path[0]).and_then(|it| it.request.as_mut());
    match operation.expect("the path was found in this transaction") {
        Request::RequestTxn(nested) => operation_at(nested, &path[1..]),
        put => put,
    }
}
