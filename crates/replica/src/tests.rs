use tidemark_history::Revision;

use crate::InvalidRevision::{self, *};
use crate::{Doubts, Spans, Validity, Verdict};

fn troubled() -> Validity {
    Validity {
        verdict: Verdict::Trusted,
        doubts: Doubts {
            floor: 10,
            unwitnessed: Spans::between(60, 65),
        },
        reissued: Spans::between(70, 75),
        history_since: Revision(20),
        defined_since: Revision(30),
        form_since: Revision(40),
        forms_recorded_since: Revision(50),
    }
}

fn refusal(validity: &Validity, revision: i64) -> Option<InvalidRevision> {
    let checked = validity.check(Revision(revision));
    (checked.map(|it| assert_eq!(it.get(), Revision(revision)))).err()
}

#[test]
fn a_floor_refuses_only_the_revisions_below_it_and_the_gravest_cause_is_given() {
    for (revisions, expected) in [
        (1..=9, Some(MayBeLost)),
        (10..=19, Some(EarlierHistory)),
        (20..=29, Some(Redefined)),
        (30..=39, Some(OldForm)),
        (40..=49, Some(UnrecordedForm)),
        (50..=60, None),
        (61..=64, Some(MayBeLost)),
        (65..=70, None),
        (71..=75, Some(MayBeLost)),
        (76..=80, None),
    ] {
        for revision in revisions {
            assert_eq!(refusal(&troubled(), revision), expected, "{revision}");
            assert_eq!(refusal(&Validity::default(), revision), None);
        }
        assert!(!expected.is_some_and(InvalidRevision::is_temporary));
    }
}

#[test]
fn a_bad_verdict_refuses_every_revision_and_only_a_certain_one_makes_clients_list_again() {
    for verdict in [
        Verdict::Reused,
        Verdict::OtherEtcd,
        Verdict::Unexplained,
        Verdict::Unchecked,
    ] {
        let (validity, why) = (
            Validity {
                verdict,
                ..troubled()
            },
            Distrusted(verdict),
        );
        assert!((1..=80).all(|revision| refusal(&validity, revision) == Some(why)));
        assert_eq!(validity.check_verdict(), Err(why));
        let is_certain = matches!(verdict, Verdict::Reused | Verdict::OtherEtcd);
        assert_eq!(why.is_temporary(), !is_certain);
    }
}

#[test]
fn a_precondition_is_in_doubt_at_the_end_of_a_span_too_but_not_below_a_floor() {
    assert_eq!(troubled().check_verdict(), Ok(()));
    let in_doubt = (1..=80).filter(|it| troubled().is_version_in_doubt(Revision(*it)));
    assert_eq!(Vec::from_iter(in_doubt), [61, 62, 63, 64, 65]);
}

#[test]
fn it_survives_serialization_and_an_unknown_or_missing_field_is_refused() {
    let sent = serde_json::to_value(troubled()).unwrap();
    let received = |value| serde_json::from_value::<Validity>(value).ok();
    assert_eq!(received(sent.clone()), Some(troubled()));
    let (mut later, mut earlier) = (sent.clone(), sent);
    later["new_floor"] = 7.into();
    earlier.as_object_mut().unwrap().remove("form_since");
    assert_eq!((received(later), received(earlier)), (None, None));
}
