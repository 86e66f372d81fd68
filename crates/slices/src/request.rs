//! What a holder asks of its source.

use bytes::Bytes;
use tidemark_history::{KeyRange, KnownBases, Revision};
use tidemark_proto::tidemark::v1::{SliceJoin, SliceRequest, SliceShard, slice_join};
use tonic::Status;

use super::{Filter, Part, Shard, Slice, SliceId};

/// The most joins in one request. With keys of the usual length, they take half a megabyte.
pub const MAX_JOINS: usize = 4096;

/// One message from the holder.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Request {
    /// Asks for an update as soon as the position can reach this. The source never forgets such a
    /// request. The joins beside it are cut at this revision or later.
    pub reach: Revision,
    /// Each is answered once, unless it is left first. They are answered in order, except that one
    /// may wait while a cache fetches its past, or be refused late for want of an index.
    pub joins: Vec<Join>,
    /// Nothing answers these, and what is under way for them may still arrive.
    pub leaves: Vec<SliceId>,
}

/// Asks for a slice and all its later changes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Join {
    /// Names it in the answer. One slice may be joined under several.
    pub id: SliceId,
    /// What to follow.
    pub slice: Slice,
    /// Whether its state is sent.
    pub state: State,
    /// Asks for its *past*: its events after this revision, up to the position.
    pub after: Option<Revision>,
    /// It is refused if its state and past would hold more, as counted by `Record::bytes`.
    pub max_bytes: usize,
    /// In an owner's past, an event that leaves an object with that owner need not bring the version
    /// that it replaced. That halves a node's resume.
    pub spares_previous: bool,
}

/// What the holder knows of a slice's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// Nothing yet, and it is to be sent.
    Wanted,
    /// It has the state as of the join's `after`, from an earlier stream.
    Held,
    /// It follows only the events, so each must bring the version that it replaced.
    Unneeded,
}

impl From<Request> for SliceRequest {
    fn from(request: Request) -> Self {
        Self {
            reach: request.reach.0,
            joins: request.joins.into_iter().map(Into::into).collect(),
            leaves: request.leaves,
            known_bases: KnownBases::ALL.into(),
        }
    }
}

impl From<Join> for SliceJoin {
    fn from(join: Join) -> Self {
        let Slice { keys, filter } = join.slice;
        let (key, range_end) = match keys.single_key() {
            Some(_) => (keys.start, Bytes::new()),
            None => keys.to_etcd(),
        };
        let state = match join.state {
            State::Wanted => slice_join::State::Wanted,
            State::Held => slice_join::State::Held,
            State::Unneeded => slice_join::State::Unneeded,
        };
        Self {
            id: join.id,
            key,
            range_end,
            definition: (filter.as_ref()).map_or_else(String::new, |it| it.definition.to_string()),
            filter: filter.map(|filter| match filter.part {
                Part::Owner(name) => slice_join::Filter::Owner(name),
                Part::Shard(shard) => slice_join::Filter::Shard(SliceShard {
                    by_namespace: shard.by_namespace,
                    bounds: (shard.hashes.into_iter())
                        .flat_map(|range| <[u64; 2]>::from(range.into_inner()))
                        .collect(),
                }),
            }),
            state: state.into(),
            after: join.after.map(|after| after.0),
            max_bytes: join.max_bytes as u64,
            spares_previous: join.spares_previous,
        }
    }
}

impl TryFrom<SliceRequest> for Request {
    type Error = Status;

    fn try_from(request: SliceRequest) -> Result<Self, Status> {
        if request.joins.len() > MAX_JOINS {
            return Err(invalid(&format!("a request may hold {MAX_JOINS} joins")));
        }
        let joins = request.joins.into_iter().map(Join::try_from);
        Ok(Self {
            reach: Revision(request.reach),
            joins: joins.collect::<Result<_, _>>()?,
            leaves: request.leaves,
        })
    }
}

/// Copies what it keeps, which would otherwise hold on to the whole receive buffer.
impl TryFrom<SliceJoin> for Join {
    type Error = Status;

    fn try_from(join: SliceJoin) -> Result<Self, Status> {
        tidemark_kv::validate::key(&join.key)?;
        let part = match join.filter {
            None => None,
            Some(slice_join::Filter::Owner(name)) => {
                Some(Part::Owner(Bytes::copy_from_slice(&name)))
            }
            Some(slice_join::Filter::Shard(shard)) => {
                let (pairs, []) = shard.bounds.as_chunks() else {
                    return Err(invalid("a shard's bounds come in pairs"));
                };
                Some(Part::Shard(Shard {
                    by_namespace: shard.by_namespace,
                    hashes: pairs.iter().map(|&[low, high]| low..=high).collect(),
                }))
            }
        };
        // A filter of a later version is not seen here, and must not be taken for none.
        if part.is_none() != join.definition.is_empty() {
            return Err(invalid("a definition comes with an owner or a shard"));
        }
        Ok(Self {
            id: join.id,
            slice: Slice {
                keys: KeyRange::from_etcd(&join.key, &join.range_end),
                filter: part.map(|part| Filter {
                    definition: join.definition.into(),
                    part,
                }),
            },
            state: match slice_join::State::try_from(join.state) {
                Ok(slice_join::State::Wanted) => State::Wanted,
                Ok(slice_join::State::Held) => State::Held,
                Ok(slice_join::State::Unneeded) => State::Unneeded,
                Err(_) => return Err(invalid("a join's state is of no known kind")),
            },
            after: join.after.map(Revision),
            max_bytes: usize::try_from(join.max_bytes).unwrap_or(usize::MAX),
            spares_previous: join.spares_previous,
        })
    }
}

fn invalid(rule: &str) -> Status {
    Status::invalid_argument(format!("tidemark: {rule}"))
}
