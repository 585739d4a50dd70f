//! Lists whose elements are much larger in memory than on the wire have a count limit.

use qlease_core::codec;
use qlease_registry::limits::PAGE_ROBOT_COUNT_MAX;
use qlease_registry::*;

use crate::fixture::parse_id;

#[test]
fn command_past_the_entry_limit_does_not_decode() {
    let change = RobotChange {
        robot_id: parse_id("a"),
        action: RobotAction::Revoke,
    };
    for (count, expected) in [
        (DECISION_ENTRY_COUNT_MAX, true),
        (DECISION_ENTRY_COUNT_MAX + 1, false),
    ] {
        let bytes = codec::encode(&Command::ChangeRobots(vec![change.clone(); count]));
        assert_eq!(
            codec::decode::<Command>(&bytes, REQUEST_SIZE_MAX).is_ok(),
            expected
        );
    }
}

#[test]
fn result_past_the_robot_limit_does_not_decode() {
    for (count, expected) in [
        (PAGE_ROBOT_COUNT_MAX, true),
        (PAGE_ROBOT_COUNT_MAX + 1, false),
    ] {
        let bytes = codec::encode(&QueryResult::Robots(vec![None; count]));
        assert_eq!(
            codec::decode::<QueryResult>(&bytes, RESPONSE_SIZE_MAX).is_ok(),
            expected
        );
    }
}
