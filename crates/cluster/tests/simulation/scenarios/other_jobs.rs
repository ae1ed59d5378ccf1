//! Processes and disks of other jobs, at the same addresses.

use crate::entropy::{millis, pick};
use crate::script::Script;

fn hosts() -> Vec<usize> {
    Vec::from_iter(0..pick(&[3, 3, 5, 8]))
}

/// The stranger may be quicker than the others to found a group, and must not come to lead them.
pub fn a_stranger_at_the_address_of_any_node_is_refused_and_ends_nothing() -> Script {
    let mut job = Script::half_saved(&hosts());
    let victim = pick(&[job.status().leader, job.status().leader, pick(&job.others(&[]))]);
    job.kill([victim]);
    job.wait(pick(&[millis(0..=0), millis(0..=500)]));
    job.start_stranger(victim);
    assert!(job.await_exit(victim).is_err_and(|reason| reason.contains("cannot join")));
    job.start_crashed();
    job
}

pub fn a_stranger_that_is_there_from_the_start_turns_nobody_away() -> Script {
    let mut job = Script::new(&hosts());
    job.start_stranger(0);
    job.start_all();
    assert!(job.await_exit(0).is_err_and(|reason| reason.contains("cannot join")));
    job.start_crashed();
    job
}
