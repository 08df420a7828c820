//! Open bugs, as expected failures. `journal/` describes each.

use crate::overload::check_latency_of_many_callers;

/// known-19
#[test]
#[should_panic(expected = "many callers wait")]
fn known_bug_frames_of_many_callers_do_not_collapse_saturated_event_loops() {
    check_latency_of_many_callers(4.0);
}
