use std::time::Duration;

use super::*;

const NODES: usize = 20;

/// What a node of two cores does in a step, in seconds.
#[derive(Clone, Copy)]
struct Work {
    working: f64,
    cpu: f64,
    other_cpu: f64,
    disk: f64,
    stolen: f64,
    bytes: u64,
    /// For how long it stays in the step after the others have left.
    held: f64,
}

const USUAL: Work = Work { working: 1.0, cpu: 2.0, other_cpu: 0.0, disk: 0.0, stolen: 0.0, bytes: 0, held: 0.0 };

/// Each step ends a tenth of a second after the last node is done. Each node has started a second before the next.
fn timing_of(steps: &[(&str, &dyn Fn(usize) -> Work)]) -> Timing {
    let node = |node| NodeSteps { node: 100 + node, host: format!("host{node}"), cores: 2, steps: Vec::new() };
    let (mut nodes, mut names) = (Vec::from_iter((0..NODES).map(node)), Vec::new());
    let mut begins = [0.0; NODES];
    for (step, (phase, work)) in (1..).zip(steps) {
        names.push(StepName { epoch: 1, step, phase: phase.to_string(), ..StepName::default() });
        let end = (0..NODES).map(|rank| begins[rank] + work(rank).working).fold(0.0, f64::max) + 0.1;
        for (rank, node) in nodes.iter_mut().enumerate() {
            let Work { working, cpu, other_cpu, disk, stolen, bytes, held } = work(rank);
            let length = end + held - std::mem::replace(&mut begins[rank], end + held);
            let early = if step == 1 { rank as f64 } else { 0.0 };
            let times = [early + length, length - working, cpu, 0.0, cpu + other_cpu, disk, stolen];
            let totals = StepUse::totals(times.map(|it| Duration::from_secs_f64(it + 1e-6)), [bytes; 2]);
            node.steps.push(StepUse::between((1, step), Default::default(), totals));
        }
    }
    Timing::new(Trace::new(names, nodes))
}

#[track_caller]
fn assert_near<const N: usize>(found: [f64; N], expected: [f64; N]) {
    assert!(found.iter().zip(expected).all(|(a, b)| (a - b).abs() < 0.002), "{found:?} is not {expected:?}");
}

fn but(slow: usize, work: Work) -> impl Fn(usize) -> Work {
    move |rank| if rank == slow { work } else { USUAL }
}

#[test]
fn each_tail_is_charged_to_the_last_node_with_its_cause_whatever_the_clocks_show() {
    let slow = Work { working: 3.0, ..USUAL };
    let timing = timing_of(&[
        ("start", &|_| USUAL),
        ("clean", &but(3, Work { stolen: 4.0, ..slow })),
        ("clean", &but(3, Work { other_cpu: 4.0, ..slow })),
        ("clean", &but(5, Work { disk: 2.0, ..slow })),
        ("spell", &but(6, Work { cpu: 4.0, ..slow })),
        ("spell", &but(7, slow)),
        ("spell", &but(8, Work { held: 1.5, ..USUAL })),
        ("clean", &|_| USUAL),
    ]);
    let found = Vec::from_iter(timing.steps.iter().map(|step| (step.last_node - 100, step.cause)));
    use Cause::*;
    assert_eq!(found[1..6], [(3, Stolen), (3, OtherPrograms), (5, Disk), (6, MoreCpu), (7, Waiting)]);
    assert_eq!(found[7], (8, StepBefore));
    let (worst, clean) = (&timing.holdups.worst[0], &timing.phases[1]);
    assert_eq!((worst.host.as_str(), worst.steps, clean.steps, timing.phases.len()), ("host3", 2, 4, 3));
    assert_near([worst.seconds, worst.causes[&Stolen], timing.holdups.causes.values().sum()], [4.0, 2.0, 11.5]);
    let Times { seconds, half_done, most_done, last_done } = clean.times;
    assert_near([seconds, half_done, most_done, last_done], [11.9, 4.0, 4.0, 11.5]);
    assert_eq!(timing.trace.tsv().lines().count(), 1 + 8 * NODES);
    assert!(timing.trace.tsv().contains("\n2\tclean\t\t\t3\t1100\t4100\t4200\t2000\t4000\t0\t0\t0\t0\t1\thost3\n"));
}

#[test]
fn the_cores_time_is_divided_up_and_the_network_counts_for_the_limit() {
    let timing = timing_of(&[
        ("start", &|_| USUAL),
        ("scatter", &|_| Work { working: 1.9, cpu: 1.9, other_cpu: 1.9, bytes: 200_000_000, ..USUAL }),
        ("ingest", &|_| Work { cpu: 0.5, other_cpu: 0.25, disk: 0.5, stolen: 0.25, ..USUAL }),
        ("count", &|rank| if rank < 10 { USUAL } else { Work { working: 2.0, cpu: 4.0, ..USUAL } }),
    ]);
    let shares = |phase: usize| timing.phases[phase].shares.named().map(|(_, share)| share);
    assert_near(shares(1), [0.5, 0.5, 0.0, 0.0, 0.0, 0.0]);
    assert_near(shares(2), [0.25, 0.0, 0.25, 0.25, 0.25, 0.0]);
    assert_near(shares(3), [0.75, 0.0, 0.0, 0.0, 0.0, 0.25]);
    let Limit { seconds, computing_seconds, network_cpu_seconds, link_seconds, link_bytes_per_second } = timing.limit;
    assert_near([seconds, computing_seconds, network_cpu_seconds, link_seconds], [4.65, 3.7, 0.95, 2.0]);
    assert_eq!(link_bytes_per_second, 100_000_000);
}

#[test]
fn the_cards_of_no_steps_and_of_empty_steps_have_only_numbers() {
    let nothing = Work { working: 0.0, cpu: 0.0, ..USUAL };
    for timing in [timing_of(&[]), timing_of(&[("<start>", &|_| nothing)])] {
        let (markup, json) = (cards(&timing), serde_json::to_string(&timing).unwrap());
        assert!(!["NaN", "inf", "<start>"].iter().any(|it| markup.contains(it)) && !json.contains("null"), "{markup}");
        assert_eq!(serde_json::from_str::<Timing>(&json).unwrap().steps.len(), timing.steps.len());
    }
}
