//! Runs whole jobs, real nodes with their real Raft and real clients, on a simulated network, disks and clock.
//!
//! A seed draws a `workload` and a `schedule` of `faults`. The `world` runs them on one thread, and the `judge` holds
//! the job to its promises. A seed replays exactly, for as long as the code is the same. The `scenarios` are
//! scripted instead, on the same nodes and under the same judge.
//!
//! ```text
//! THRESH_SEEDS=0..10000 cargo test -p thresh-cluster --test simulation seeds_keep -- --nocapture
//! THRESH_SEEDS=17 THRESH_SIMULATION_LOG=simulation=info,thresh=debug cargo test ... (the same)
//! THRESH_SEEDS=3 THRESH_SIMULATION_LOG=... cargo test -p thresh-cluster --test simulation NAME_OF_A_SCENARIO
//! ```

#![cfg(target_os = "linux")]

mod campaign;
mod chromosomes;
mod clients;
mod cluster;
mod disk;
mod entropy;
mod evaluation;
mod faults;
mod hifi;
mod judge;
mod lanes;
mod needs;
mod network;
mod process;
mod rare_causes;
mod rare_steps;
mod scenarios;
mod schedule;
mod script;
#[path = "../../../../tests/server.rs"]
mod server;
mod workload;
mod world;

use campaign::{Plant, Run};
use schedule::{Kind, PHASES};
use world::copies::{AT_REST, BESIDE_STANDBY, HANDED_OVER, LEAVING_TOGETHER, OF_THREE_COPIES};

const USUAL_SEEDS: std::ops::Range<u64> = 0..300;

#[test]
fn seeds_keep_every_promise() {
    let seeds = campaign::chosen_seeds().unwrap_or(USUAL_SEEDS);
    let tally = campaign::run_all(seeds.clone().collect(), &Run::Random);
    if seeds.count() >= USUAL_SEEDS.count() {
        let phases = PHASES.map(|phase| format!("faults in phase {phase}"));
        let kinds =
            Vec::from_iter(Kind::BASIC.iter().chain(&Kind::PARTIAL).map(|kind| format!("faults of kind {kind:?}")));
        let others = [
            "faults after the first round",
            "faults never mended",
            "acknowledgements checked",
            "forgeries refused",
            "forged closings refused",
            "forgeries saved beside the true batch",
            "lookups checked",
            "jobs with several threads",
        ]
        .map(String::from);
        for what in phases.iter().chain(&kinds).chain(&others) {
            assert!(tally.get(what).is_some_and(|&times| times > 0), "no {what}");
        }
    }
}

#[test]
fn seeds_with_racks_and_changing_hosts_keep_every_promise() {
    let seeds = campaign::chosen_seeds().unwrap_or(4000..4200);
    let tally = campaign::run_all(seeds.clone().collect(), &Run::Elastic);
    for what in Kind::ELASTIC.map(|kind| format!("faults of kind {kind:?}")) {
        assert!(seeds.clone().count() < 200 || tally.get(&what).is_some_and(|&times| times > 4), "few {what}");
    }
}

#[test]
fn seeds_that_lose_copies_keep_every_promise() {
    let seeds = campaign::chosen_seeds().unwrap_or(0..100);
    let tally = campaign::run_all(seeds.clone().collect(), &Run::Copies);
    for what in ["faults of kind Cleaner", AT_REST, HANDED_OVER, LEAVING_TOGETHER, OF_THREE_COPIES] {
        assert!(seeds.clone().count() < 100 || tally.get(what).is_some_and(|&times| times > 10), "few {what}");
    }
}

#[test]
fn seeds_that_lose_copies_while_a_host_stands_by_keep_every_promise() {
    let seeds = campaign::chosen_seeds().unwrap_or(100..160);
    let tally = campaign::run_all(seeds.clone().collect(), &Run::Standby);
    assert!(seeds.count() < 60 || tally.get(BESIDE_STANDBY).is_some_and(|&times| times > 10), "few {BESIDE_STANDBY}");
}

#[test]
fn seeds_with_shards_in_groups_keep_every_promise() {
    campaign::run_all(campaign::chosen_seeds().unwrap_or(2000..2100).collect(), &Run::GroupedShards);
}

#[test]
fn faults_among_the_waves_keep_every_promise() {
    let seeds = campaign::chosen_seeds().unwrap_or(0..150);
    let tally = campaign::run_all(seeds.clone().collect(), &Run::Waves);
    for what in [campaign::SCATTERS_IN_WAVES, "faults in phase scatter", "faults in phase count"] {
        assert!(
            seeds.clone().count() < 150 || tally.get(what).is_some_and(|&times| times > 20),
            "few {what}: {tally:?}"
        );
    }
}

#[test]
fn seeds_with_regrouped_reads_keep_every_promise() {
    let seeds = campaign::chosen_seeds().unwrap_or(0..150);
    let tally = campaign::run_all(seeds.clone().collect(), &Run::Regrouped);
    for phase in schedule::PHASES_WITH_REGROUPED_READS.iter().filter(|_| seeds.clone().count() >= 150) {
        assert!(tally.get(&format!("faults in phase {phase}")).is_some_and(|&times| times > 0), "no fault in {phase}");
    }
}

#[test]
fn seeds_that_regroup_during_the_reading_keep_every_promise() {
    let seeds = campaign::chosen_seeds().unwrap_or(200..280);
    let tally = campaign::run_all(seeds.clone().collect(), &Run::RegroupedEarly);
    for what in [campaign::HEAD_STARTS, "faults in phase ingest", "faults in phase scatter"] {
        assert!(seeds.clone().count() < 80 || tally.get(what).is_some_and(|&times| times > 0), "no {what}");
    }
}

#[test]
fn seeds_that_begin_during_the_reading_keep_every_promise() {
    let seeds = campaign::chosen_seeds().unwrap_or(0..120);
    let tally = campaign::run_all(seeds.clone().collect(), &Run::LateReaders);
    for what in [
        campaign::HEAD_STARTS,
        campaign::LATER_HEAD_STARTS,
        campaign::TAKEOVERS,
        "faults in phase ingest",
        "faults in phase scatter",
    ] {
        assert!(seeds.clone().count() < 120 || tally.get(what).is_some_and(|&times| times > 0), "no {what}");
    }
}

#[test]
fn seeds_that_pause_their_early_scatter_keep_every_promise() {
    let seeds = campaign::chosen_seeds().unwrap_or(0..40);
    let tally = campaign::run_all(seeds.clone().collect(), &Run::EarlyBeforeWaves);
    for what in [campaign::HEAD_STARTS, campaign::HEAD_STARTS_PAST_A_PAUSE, "faults in phase ingest"] {
        assert!(seeds.clone().count() < 40 || tally.get(what).is_some_and(|&times| times > 0), "no {what}");
    }
}

#[test]
fn seeds_with_pairs_keep_every_promise() {
    let seeds = campaign::chosen_seeds().unwrap_or(0..150);
    let tally = campaign::run_all(seeds.clone().collect(), &Run::Paired);
    assert!(seeds.count() < 150 || tally.get("faults in phase ingest").is_some_and(|&times| times > 0));
}

#[test]
fn seeds_with_reads_at_urls_keep_every_promise() {
    let seeds = campaign::chosen_seeds().unwrap_or(0..40);
    let tally = campaign::run_all(seeds.clone().collect(), &Run::Urls);
    assert!(seeds.count() < 40 || tally.get("faults in phase ingest").is_some_and(|&times| times > 10));
}

#[test]
fn faults_while_pairs_join_the_unitigs_keep_every_promise() {
    let seeds = campaign::chosen_seeds().unwrap_or(1000..1200);
    let tally = campaign::run_all(seeds.clone().collect(), &Run::AimedAtPairs);
    for phase in schedule::PHASES_OF_PAIRS.iter().filter(|_| seeds.clone().count() >= 200) {
        assert!(tally.get(&format!("faults in phase {phase}")).is_some_and(|&times| times > 0), "no fault in {phase}");
    }
}

#[test]
fn faults_in_the_steps_that_few_samples_need_keep_every_promise() {
    let seeds = campaign::chosen_seeds().unwrap_or(0..80);
    let tally = campaign::run_all(seeds.clone().collect(), &Run::RareSteps);
    for what in rare_steps::OUTCOMES.iter().chain(&["faults in phase extend", "faults in phase clean"]) {
        assert!(seeds.clone().count() < 80 || tally.get(*what).is_some_and(|&times| times > 2), "few {what}");
    }
}

#[test]
fn faults_while_crews_finish_remainders_keep_every_promise() {
    let seeds = campaign::chosen_seeds().unwrap_or(0..80);
    let tally = campaign::run_all(seeds.clone().collect(), &Run::Crews);
    for phase in schedule::PHASES_WITH_CREWS.iter().filter(|_| seeds.clone().count() >= 80) {
        assert!(tally.get(&format!("faults in phase {phase}")).is_some_and(|&times| times > 0), "no fault in {phase}");
    }
}

#[test]
fn seeds_with_mate_pairs_keep_every_promise() {
    let seeds = campaign::chosen_seeds().unwrap_or(0..100);
    let tally = campaign::run_all(seeds.clone().collect(), &Run::MatePairs);
    for what in
        ["jobs that mate pairs scaffold", "jobs with mate pairs among the ordinary ones", "faults in phase spell"]
    {
        assert!(seeds.clone().count() < 100 || tally.get(what).is_some_and(|&times| times > 4), "few {what}");
    }
}

#[test]
fn seeds_with_several_libraries_keep_every_promise() {
    let seeds = campaign::chosen_seeds().unwrap_or(0..100);
    let tally = campaign::run_all(seeds.clone().collect(), &Run::Libraries);
    for what in ["jobs with mate pairs among the ordinary ones", "faults in phase anchor", "faults in phase spell"] {
        assert!(seeds.clone().count() < 100 || tally.get(what).is_some_and(|&times| times > 4), "few {what}");
    }
}

#[test]
fn seeds_with_long_reads_keep_every_promise() {
    let seeds = campaign::chosen_seeds().unwrap_or(0..100);
    let tally = campaign::run_all(seeds.clone().collect(), &Run::LongReads);
    for what in ["jobs that long reads make one contig of", "faults in phase span"] {
        assert!(seeds.clone().count() < 100 || tally.get(what).is_some_and(|&times| times > 15), "few {what}");
    }
}

#[test]
fn seeds_with_hifi_reads_keep_every_promise() {
    let seeds = campaign::chosen_seeds().unwrap_or(0..100);
    let tally = campaign::run_all(seeds.clone().collect(), &Run::Hifi);
    let phases = hifi::PHASES.map(|phase| format!("faults in phase {phase}"));
    for what in phases.iter().map(String::as_str).chain(["jobs that HiFi reads make one contig of"]) {
        assert!(seeds.clone().count() < 100 || tally.get(what).is_some_and(|&times| times > 1), "few {what}");
    }
}

#[test]
fn seeds_with_hifi_reads_beside_pairs_keep_every_promise() {
    let seeds = campaign::chosen_seeds().unwrap_or(0..40);
    let tally = campaign::run_all(seeds.clone().collect(), &Run::HifiBesidePairs);
    let times = tally.get("jobs that HiFi reads make one contig of");
    assert!(seeds.count() < 40 || times.is_some_and(|&times| times > 10), "{times:?}");
}

#[test]
fn seeds_with_hic_or_a_relative_keep_every_promise() {
    let seeds = campaign::chosen_seeds().unwrap_or(0..100);
    let tally = campaign::run_all(seeds.clone().collect(), &Run::Chromosomes);
    let faults = chromosomes::PHASES.map(|phase| format!("faults in phase {phase}"));
    for what in faults
        .iter()
        .map(String::as_str)
        .chain(["jobs in which Hi-C makes joins", "jobs in which a relative makes joins"])
    {
        assert!(seeds.clone().count() < 100 || tally.get(what).is_some_and(|&times| times > 10), "few {what}");
    }
}

#[test]
fn evaluations_keep_every_promise() {
    let seeds = campaign::chosen_seeds().unwrap_or(3000..3100);
    let tally = campaign::run_all(seeds.clone().collect(), &Run::Evaluation);
    for phase in ["ingest", "scatter", "count", "compare", "publish"].iter().filter(|_| seeds.clone().count() >= 100) {
        assert!(tally.get(&format!("faults in phase {phase}")).is_some_and(|&times| times > 0), "no fault in {phase}");
    }
}

#[test]
fn successive_jobs_leftovers_and_strangers_keep_every_promise() {
    let seeds = campaign::chosen_seeds().unwrap_or(0..100);
    let tally = campaign::run_all(seeds.clone().collect(), &Run::Series);
    for what in [
        "jobs after a finished one of the same name",
        "jobs after a finished one of another name",
        "jobs after an unfinished one of the same name",
        "jobs after an unfinished one of another name",
        "disks that are left over",
        "addresses that another job has had",
        "faults of kind Stranger",
    ] {
        assert!(seeds.clone().count() < 100 || tally.get(what).is_some_and(|&times| times > 0), "no {what}");
    }
}

/// A seed keeps its job and its faults as the code changes, though not their exact timing.
#[test]
fn seeds_that_once_failed_pass() {
    let by_cause: [(&str, &[u64]); _] = [
        ("a failed sync left a batch in memory only", &[341, 1476, 1897, 2486]),
        ("a batch sent again met a damaged copy", &[1734, 4710, 5874]),
        ("a restart forgot the second host", &[1307, 1709, 2067, 2294]),
        ("a stream with no second host waited for ever", &[682]),
        ("a manifest outlived its parts", &[1213, 1399]),
        ("a client met a team of nobody", &[3135, 8025, 8475]),
        ("each damaged copy cost an epoch", &[4258]),
        ("a voter with a full disk passed for running", &[287, 1746, 2291, 2420, 2545, 2758, 5650]),
        ("the partner of a full disk was blamed", &[5586]),
        ("both ends of a broken link were left out", &[5478]),
        ("the job failed while it looked for a broken link", &[2588, 5772]),
        ("a node kept the sources of a lost job", &[3054]),
        ("a copy to a partner out of reach waited as if for a disk", &[17775, 18540, 24883]),
        ("a manifest that could not be read was written over", &[21471]),
        ("failing disks made a broken link slow to find", &[1304]),
    ];
    let tally = campaign::run_all(by_cause.iter().flat_map(|&(_, seeds)| seeds).copied().collect(), &Run::Basic);
    let remedy = "these seeds now draw other jobs or faults; make no new random choice for `Run::Basic`";
    assert_eq!(tally[campaign::CHECKSUM_OF_DRAWS], 65_517_213_004, "{remedy}");
}

/// Each of these left out a sound host, made a node give up, or took too long.
#[test]
fn seeds_that_once_blamed_the_wrong_host_pass() {
    let scripted = |name: &str| Run::Scripted(name.to_owned());
    for (how, seeds) in [
        (
            Run::Random,
            &[
                9_911_062, 8_830_082, 813_061, 100_184, 320_372, 353_562, 361_158, 330_900, 544_610, 700_402, 761_266,
                762_677, 821_533, 848_079, 7_023_178, 7_026_484,
            ][..],
        ),
        (
            Run::Paired,
            &[
                200_015, 200_529, 301_380, 311_518, 351_093, 351_929, 350_496, 352_077, 553_706, 553_795, 555_703,
                792_710, 799_484,
            ],
        ),
        (Run::Series, &[7_026_983, 8_103_981]),
        (Run::MatePairs, &[743, 542_907, 937_213]),
        (
            Run::AimedAtPairs,
            &[8_880_084, 9_910_799, 9_911_881, 303_283, 311_006, 311_220, 352_077, 531_564, 531_872, 532_298, 556_316],
        ),
        (
            scripted("a_host_that_falls_sick_during_the_assembly_is_left_out_once"),
            &[9_920_012, 52, 82, 1021, 1034, 6085],
        ),
        (
            scripted("a_sick_host_is_named_and_left_out_until_it_recovers"),
            &[1054, 1111, 1049, 1410, 1003, 1312, 21_000_023, 31_100_604],
        ),
        (scripted("a_lossy_leader_of_four_is_left_out_once"), &[83_000_042]),
        (scripted("a_sick_host_costs_at_most_twice_the_time_and_ten_seconds"), &[81_000_057, 82_000_100]),
        (scripted("links_that_the_job_itself_fills_cost_no_host"), &[8_840_018, 88, 61, 1087, 3453, 3517]),
        (scripted("no_node_is_blamed_for_its_partners_beyond_a_partition"), &[9031, 9051]),
        (scripted("a_thin_link_does_not_hold_up_the_reading_of_a_compressed_file"), &[10, 27, 28]),
        (scripted("slow_disks_cause_no_elections"), &[9047]),
        (scripted("slow_disks_of_all_followers_do_not_unseat_a_fast_leader"), &[9085]),
        (scripted("a_sick_host_stays_if_it_is_the_second_of_two"), &[9_920_037]),
    ] {
        campaign::run_all(seeds.to_vec(), &how);
    }
}

/// These are expected to fail by the time that they take, and by nothing else. The bug is in
/// `journal/bugs/lossy-host-that-moves-most-data-stays-long.md`.
#[test]
fn a_lossy_host_that_moves_the_most_data_is_expected_to_stay_too_long() {
    for (scenario, seed) in [
        ("a_host_that_falls_sick_during_the_assembly_is_left_out_once", 6550),
        ("a_host_that_falls_sick_during_the_assembly_is_left_out_once", 31_100_260),
        ("a_host_that_is_lossy_from_the_start_is_left_out", 297),
    ] {
        expect_failure(seed, &Run::Scripted(scenario.to_owned()), "it took");
    }
}

#[test]
fn seeds_in_which_a_leaving_host_once_ended_on_a_full_link_pass() {
    let scenario = "a_leaving_host_gets_its_own_file_through_a_link_that_starves_its_heartbeats";
    campaign::run_all(
        vec![80, 1031, 1061, 1130, 1141, 1211, 1227, 1265, 1268, 1278],
        &Run::Scripted(scenario.to_owned()),
    );
}

#[test]
fn seeds_in_which_a_stop_once_failed_pass() {
    campaign::run_all(vec![9_312_588], &Run::Paired);
    campaign::run_all(vec![9_304_866], &Run::MatePairs);
}

/// The seed of an open bug must fail, and with these words. One that is among the [`RACES`] may also pass.
fn expect_failure(seed: u64, how: &Run, words: &str) {
    match campaign::run(seed, how) {
        Err(failure) => assert!(failure.contains(words), "{failure}"),
        Ok(_) => assert!(RACES.contains(&seed), "seed {seed} passes: either its bug is mended, or it is a race"),
    }
}

/// Seeds of open bugs that a change of timing has made pass. They stay until their cause has a scenario of its own.
const RACES: &[u64] = &[297, 6550, 9_020_060, 12_010_009, 12_011_829, 13_013_252, 13_023_633, 13_025_370, 31_100_260];

#[test]
fn seeds_that_once_paused_for_a_node_that_was_heard_pass() {
    campaign::run_all(vec![8_204_383, 9_001_006, 9_002_026, 9_019_189], &Run::Random);
}

#[test]
fn seeds_that_once_met_trouble_after_a_full_disk_pass() {
    campaign::run_all(vec![9_002_680, 9_003_617], &Run::Paired);
}

/// The node exits with 1, which is part of `journal/bugs/cut-off-node-asks-for-a-retry-that-cannot-work.md`.
#[test]
fn a_node_that_misses_the_crash_of_most_voters_is_expected_to_ask_for_no_retry() {
    [9_020_060, 13_013_252]
        .into_iter()
        .for_each(|seed| expect_failure(seed, &Run::Random, "while it was out of touch"));
}

/// In the first, a client restores a closed stream that has lost its list. In the second, both copies of a batch rot at the end.
#[test]
fn seeds_with_batches_that_are_lost_for_good_pass() {
    campaign::run_all(vec![10_008_266, 12_002_304], &Run::Random);
}

#[test]
fn seeds_in_which_a_client_once_took_a_job_that_was_never_saved_for_its_own_pass() {
    campaign::run_all(vec![27_013_784], &Run::Random);
    campaign::run_all(vec![27_034_505], &Run::Paired);
    campaign::run_all(vec![52_007_292], &Run::Elastic);
}

#[test]
fn seeds_in_which_calls_once_waited_at_an_address_that_a_node_had_left_pass() {
    campaign::run_all(vec![27_071_559, 27_071_728, 27_071_915], &Run::Elastic);
}

#[test]
fn seeds_in_which_a_leader_once_never_gave_way_pass() {
    campaign::run_all(vec![31_006_053, 12_015_586], &Run::Paired);
}

#[test]
fn a_seed_in_which_a_leader_once_gave_way_to_its_own_group_passes() {
    campaign::run_all(vec![61_034_611], &Run::Paired);
}

/// About one seed in 200 guesses wrongly. If a change of timing takes that from this one, keep it and add another.
#[test]
fn an_early_scatter_at_a_wrong_k_is_dropped() {
    assert!(campaign::run_all(vec![1109], &Run::LateReaders)[campaign::WRONG_GUESSES] > 0);
}

/// See journal/bugs/rare-seeds-of-the-simulator-still-fail.md.
#[test]
fn rare_seeds_are_expected_to_fail() {
    expect_failure(12_010_009, &Run::Random, "node 0 fails: Refused(\"stopped by a client\")");
    expect_failure(61_102_144, &Run::Copies, "promise 5: node 5 fails");
    expect_failure(12_011_829, &Run::MatePairs, "a host that was given no fault is left out");
    expect_failure(13_023_633, &Run::Paired, "the job has succeeded, but node 3 fails");
    expect_failure(75_029_760, &Run::Paired, "no progress");
    expect_failure(13_025_370, &Run::Random, "Refused(\"stopped by a client\")");
}

/// Their causes are in journal/bugs/rare-seeds-of-the-simulator-still-fail.md, and most stay open.
#[test]
fn seeds_that_have_come_to_pass_still_do() {
    campaign::run_all(
        vec![21_000_178],
        &Run::Scripted("a_sick_host_is_named_and_left_out_until_it_recovers".to_owned()),
    );
    campaign::run_all(
        vec![31_100_029],
        &Run::Scripted("a_host_that_falls_sick_during_the_assembly_is_left_out_once".to_owned()),
    );
    campaign::run_all(vec![27_016_491, 43_003_273, 73_002_096, 75_010_142], &Run::Random);
    campaign::run_all(vec![31_004_231, 51_017_370, 52_001_564, 61_104_659], &Run::Elastic);
    campaign::run_all(vec![43_044_360], &Run::MatePairs);
    campaign::run_all(vec![61_031_236, 61_034_575, 73_034_916, 75_027_882], &Run::Paired);
    campaign::run_all(vec![75_046_542], &Run::Evaluation);
    campaign::run_all(vec![43_049_845], &Run::Series);
}

#[test]
fn seeds_in_which_a_batch_once_seemed_short_of_copies_pass() {
    campaign::run_all(vec![61_101_062, 61_102_477, 61_104_453], &Run::Copies);
    campaign::run_all(vec![61_100_263, 61_100_428, 61_101_717, 61_105_538], &Run::Standby);
}

#[test]
fn seeds_in_which_a_restart_needs_a_crawling_disk_pass() {
    campaign::run_all(vec![11_007_852], &Run::MatePairs);
    campaign::run_all(vec![27_048_084, 27_048_289], &Run::LongReads);
    campaign::run_all(vec![42_001_982], &Run::Paired);
}

#[test]
fn seeds_in_which_a_mute_leader_once_blamed_a_sound_host_pass() {
    campaign::run_all(vec![27_043_526], &Run::AimedAtPairs);
    campaign::run_all(vec![43_015_128], &Run::Random);
    campaign::run_all(vec![27_037_980], &Run::Paired);
}

#[test]
fn a_seed_in_which_a_failed_leader_once_outlasted_a_sound_host_passes() {
    campaign::run_all(vec![43_001_059], &Run::Random);
}

#[test]
fn a_seed_that_once_took_two_sick_nodes_back_in_turn_passes() {
    campaign::run_all(vec![13_005_999], &Run::GroupedShards);
}

#[test]
fn seeds_in_which_most_hosts_are_replaced_as_the_first_team_begins_pass() {
    campaign::run_all(vec![51_001_357, 51_003_419, 51_015_309], &Run::Elastic);
}

#[test]
fn a_seed_in_which_a_node_is_stopped_beyond_a_lasting_partition_passes() {
    campaign::run_all(vec![10_001_799], &Run::AimedAtPairs);
}

#[test]
fn a_seed_that_once_stayed_in_doubt_passes() {
    campaign::run_all(vec![9_201_941], &Run::Series);
    campaign::run_all(vec![27_022_746], &Run::Random);
}

#[test]
fn a_seed_that_once_hung_on_a_lock_of_the_store_passes() {
    campaign::run_all(vec![43_014_881], &Run::Random);
}

#[test]
fn seeds_that_once_drew_a_second_job_pass() {
    campaign::run_all(vec![895_613, 908_342, 9_104_406], &Run::Random);
}

#[test]
fn seeds_that_once_failed_a_node_of_a_job_that_succeeded_pass() {
    campaign::run_all(vec![7_020_462, 7_072_440, 27_002_124, 41_031_448], &Run::Random);
    campaign::run_all(vec![43_038_586], &Run::AimedAtPairs);
}

#[test]
fn a_seed_replays_exactly() {
    let runs = |seed| [(); 2].map(|()| campaign::run(seed, &Run::Random));
    let digests: std::collections::BTreeSet<u64> = (0..10)
        .map(runs)
        .map(|[first, second]| {
            assert_eq!(first, second);
            first.unwrap().digest
        })
        .collect();
    assert_eq!(digests.len(), 10);
}

#[test]
fn planted_defects_are_caught() {
    for (plant, promise) in
        [(Plant::LyingDisks, "promise 1"), (Plant::LostRead, "promise 3"), (Plant::LostRead, "promise 4")]
    {
        let is_caught =
            |seed| campaign::run(seed, &Run::Planted(plant)).is_err_and(|failure| failure.contains(promise));
        assert!((0..40).any(is_caught), "{plant:?} does not break {promise}");
    }
}

#[test]
#[ignore = "the other tests run it, in child processes"]
fn one_seed() {
    // A seed has a clock of its own, and so gives way to the tests of real processes that run beside it.
    // SAFETY: it only lowers this thread's priority, which the threads that it starts inherit.
    unsafe { libc::nice(5) };
    campaign::obey();
}
