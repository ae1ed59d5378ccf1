//! Scripted faults, each aimed at one rule of coordination. A script runs with several seeds, which vary the job and
//! the timing, and the judge holds it to all promises as usual.
//!
//! The job has one stream, and waits for it while the script runs. Most scripts save half of it first, and their client
//! never sends that half again.

mod churn;
mod elasticity;
mod endurance;
mod latency;
mod leaders;
mod other_jobs;
mod partitions;
mod restarts;
mod sick_hosts;
mod splits;
mod streams;

use crate::script::Script;

/// A script's name, and the script.
pub type Scenario = (&'static str, fn() -> Script);

/// Makes a test of each script, which runs it with so many seeds.
macro_rules! scenarios {
    ($($module:ident::$name:ident: $seeds:expr,)*) => {
        pub const ALL: &[Scenario] = &[$((stringify!($name), $module::$name)),*];
        $(#[test] fn $name() { crate::campaign::run_scenario(stringify!($name), $seeds) })*
    };
}

scenarios! {
    churn::a_job_advances_though_each_team_does_only_one_long_thing: 6,
    churn::the_graph_is_built_once_though_most_hosts_that_saved_it_are_lost: 4,
    churn::twenty_losses_at_any_moments_change_no_byte: 12,
    churn::a_loss_while_publishing_does_not_undo_the_contigs: 4,
    churn::hosts_that_fall_silent_together_cost_one_epoch: 12,
    elasticity::an_open_stream_outlives_any_rack_that_is_under_half_of_the_hosts: 16,
    elasticity::any_survivors_that_can_read_the_files_finish: 24,
    elasticity::a_peer_that_returns_as_others_die_does_not_stop_the_survivors: 24,
    elasticity::returning_peers_do_not_stop_a_survivor_that_they_outnumber: 24,
    elasticity::a_silent_host_hardly_delays_the_exits_of_the_others: 12,
    elasticity::the_smaller_of_two_racks_finishes_with_its_copies: 8,
    elasticity::a_few_that_have_gone_on_alone_give_way_to_the_many: 8,
    elasticity::a_node_that_has_gone_on_alone_sees_the_success_of_the_many: 4,
    elasticity::most_of_a_large_team_find_their_new_leader_though_all_voters_are_silent: 1,
    elasticity::late_tasks_join_at_once: 8,
    elasticity::every_node_may_be_replaced_at_a_new_address_in_turn: 8,
    elasticity::replacements_at_new_addresses_end_a_want_of_leader: 12,
    elasticity::hosts_that_leave_together_hand_over_both_copies: 24,
    elasticity::all_hosts_leave_soon_if_all_are_asked_to: 12,
    elasticity::a_job_resumes_on_any_number_of_hosts: 40,
    endurance::an_old_disk_catches_up_before_it_votes: 18,
    endurance::whatever_old_disks_undo_the_nodes_come_to_agree: 24,
    endurance::bursts_of_faults_lose_nothing: 12,
    latency::a_group_is_founded_in_time: 12,
    latency::a_group_of_a_thousand_nodes_is_founded_in_time: 1,
    latency::a_killed_leader_is_succeeded_in_time: 6,
    latency::a_cut_off_leader_is_succeeded_in_time: 12,
    latency::either_of_two_nodes_returns_in_time: 3,
    leaders::a_job_starts_quickly_and_keeps_its_first_leader: 10,
    leaders::nodes_that_start_early_are_in_the_first_team: 20,
    leaders::founding_survives_a_node_that_dies_at_any_moment: 150,
    leaders::peers_outlive_a_leader_that_dies_as_their_first_team_begins: 40,
    leaders::peers_wait_for_a_leader_that_dies_before_their_first_team_has_met: 8,
    leaders::a_seed_that_never_starts_is_replaced: 3,
    leaders::killed_leaders_are_succeeded_and_replaced: 3,
    leaders::broken_connections_depose_nobody: 3,
    leaders::a_leader_that_is_cut_off_in_either_direction_gives_way: 12,
    leaders::the_leader_may_die_while_the_voters_move_off_one_host: 100,
    leaders::voters_are_spread_so_that_a_host_may_be_lost: 3,
    leaders::a_lone_node_answers_the_closing_before_it_exits: 40,
    leaders::slow_disks_cause_no_elections: 6,
    leaders::slow_disks_of_all_followers_do_not_unseat_a_fast_leader: 6,
    leaders::delays_longer_than_the_election_time_out_cause_no_storm: 3,
    other_jobs::a_finished_job_is_not_revived_by_a_node_that_missed_its_end: 60,
    other_jobs::all_hear_of_the_end_though_the_leader_dies_as_it_tells_them: 60,
    other_jobs::a_publisher_that_wakes_alone_after_the_end_succeeds: 40,
    other_jobs::a_publisher_succeeds_if_its_job_is_paused_for_good_with_the_contigs_in_place: 12,
    other_jobs::a_leader_that_has_heard_of_another_groups_success_takes_no_new_node: 12,
    other_jobs::a_stranger_at_the_address_of_any_node_is_refused_and_ends_nothing: 30,
    other_jobs::a_stranger_that_is_there_from_the_start_turns_nobody_away: 12,
    partitions::a_node_that_was_cut_off_while_its_job_ended_does_not_lead_the_next: 15,
    partitions::a_group_that_is_founded_as_a_partition_heals_is_not_slow: 12,
    partitions::only_one_side_of_a_partition_has_a_team: 12,
    partitions::a_minority_of_the_last_team_founds_no_second_group: 12,
    partitions::most_voters_form_no_team_without_most_of_the_last: 24,
    partitions::two_groups_that_are_founded_at_the_start_draw_one_job: 12,
    partitions::a_node_that_changes_sides_at_the_start_makes_no_second_team: 12,
    partitions::two_halves_that_have_both_drawn_a_job_make_one_team: 12,
    partitions::a_leader_that_cannot_reach_two_nodes_is_left_out_and_hands_over: 12,
    partitions::a_broken_link_costs_one_of_its_ends_within_seconds: 12,
    partitions::a_host_that_loses_large_packets_is_left_out_soon: 4,
    partitions::a_host_of_several_nodes_that_loses_large_packets_is_left_out_whole: 8,
    partitions::a_host_is_not_taken_back_while_it_loses_large_packets: 3,
    partitions::a_client_goes_round_a_node_that_loses_its_large_packets: 2,
    partitions::a_client_that_reaches_only_one_node_goes_through_that: 6,
    partitions::a_client_goes_on_after_a_firewall_has_forgotten_all_connections: 12,
    partitions::no_node_is_blamed_for_its_partners_beyond_a_partition: 12,
    partitions::a_node_that_misses_the_end_gives_up_at_the_pause_limit: 6,
    partitions::a_node_that_was_away_waits_for_crashed_voters_if_it_meets_a_witness: 12,
    partitions::a_node_that_was_away_waits_for_voters_that_are_back_within_the_pause_limit: 6,
    restarts::a_voter_may_return_with_any_disk_and_the_leader_die_at_any_moment_after: 100,
    restarts::a_closing_outlives_a_voter_that_forgot_and_one_that_never_knew: 6,
    restarts::empty_seeds_do_not_found_a_second_job_and_all_may_restart_without_them: 3,
    restarts::batches_that_could_not_be_read_at_the_start_are_found_later: 24,
    restarts::a_disk_of_an_earlier_job_changes_nothing: 30,
    restarts::either_of_two_nodes_may_return_with_any_disk: 4,
    restarts::the_rest_may_restart_soon_after_a_host_with_most_nodes_has_died: 12,
    restarts::a_job_that_has_lost_most_voters_and_most_of_its_team_goes_on_once_they_are_replaced: 6,
    restarts::a_closing_is_not_acknowledged_until_full_disks_recover: 3,
    restarts::the_first_of_two_hosts_may_come_back_empty: 20,
    sick_hosts::a_sick_host_is_named_and_left_out_until_it_recovers: 18,
    sick_hosts::a_sick_host_costs_at_most_twice_the_time_and_ten_seconds: 18,
    sick_hosts::a_sick_host_that_holds_nobody_up_stays: 6,
    sick_hosts::a_host_that_falls_sick_during_the_assembly_is_left_out_once: 24,
    sick_hosts::a_host_that_is_lossy_from_the_start_is_left_out: 4,
    sick_hosts::links_that_the_job_itself_fills_cost_no_host: 40,
    sick_hosts::a_thin_link_does_not_hold_up_the_reading_of_a_compressed_file: 4,
    sick_hosts::a_node_with_a_slow_disk_of_its_own_is_left_out_though_its_host_is_needed: 4,
    sick_hosts::no_sound_host_is_left_out_while_most_have_a_slow_network: 8,
    sick_hosts::a_sick_host_stays_if_it_is_the_second_of_two: 3,
    sick_hosts::a_job_on_two_hosts_finishes_over_a_bad_link: 8,
    sick_hosts::hosts_that_are_all_slow_under_load_are_not_left_out: 8,
    sick_hosts::a_sick_host_that_holds_up_a_client_stays_if_it_is_the_second_of_two: 3,
    sick_hosts::hosts_that_are_all_slow_are_not_left_out: 6,
    splits::one_lost_disk_and_two_absences_strand_no_saved_reads: 12,
    splits::an_empty_disk_makes_no_majority_of_a_team_that_has_gone_on: 12,
    splits::most_nodes_with_old_disks_form_no_second_team: 12,
    splits::a_host_that_is_cut_off_forms_no_team_though_it_has_most_nodes: 12,
    splits::a_host_with_every_third_node_forms_no_team: 1,
    splits::a_host_with_every_third_node_may_be_lost: 1,
    splits::a_job_is_resumed_without_a_host_only_on_the_users_word: 1,
    splits::a_job_begins_without_most_nodes_on_the_users_word: 3,
    splits::the_users_word_lapses_once_the_job_goes_on: 6,
    splits::any_majority_has_a_founder_and_finds_it: 3,
    splits::a_link_that_refuses_connections_from_the_start_costs_only_one_of_its_ends: 60,
    splits::a_job_whose_stream_is_closed_outlives_either_of_two_hosts: 24,
    splits::a_team_of_two_outlives_either_though_all_other_hosts_are_silent: 8,
    splits::a_node_that_comes_back_does_not_hold_up_what_is_left_of_a_team_of_two: 8,
    splits::a_closed_stream_is_resumed_on_one_of_two_hosts_on_the_users_word: 12,
    splits::a_stop_that_reaches_most_voters_but_not_most_of_the_team_fails: 8,
    splits::a_job_that_serves_outlives_the_second_of_two_hosts: 24,
    splits::the_second_of_two_hosts_publishes_alone_but_serves_only_with_the_first: 24,
    splits::the_second_of_two_hosts_publishes_alone_though_a_part_of_the_first_returns: 8,
    splits::two_nodes_have_one_leader_soon_after_either_was_mute: 300,
    splits::a_doubt_ends_once_most_of_the_last_undoubted_team_is_heard: 6,
    splits::a_node_that_changes_sides_ends_no_doubt_while_its_last_team_may_go_on: 12,
    splits::a_stop_fails_while_the_first_of_a_team_of_two_serves_on: 3,
    splits::a_stop_fails_on_a_host_that_has_come_back_blank_and_cut_off: 3,
    splits::a_paused_side_that_is_stopped_too_finds_the_success_in_its_out: 4,
    splits::a_stop_reaches_both_sides_as_a_partition_heals: 16,
    splits::a_job_that_serves_keeps_the_end_of_broken_links_that_it_needs: 12,
    splits::nodes_soon_find_a_new_leader_after_all_voters_have_died: 1,
    latency::a_client_finds_the_last_few_of_a_thousand_nodes: 1,
    streams::a_paused_job_waits_for_a_client_that_is_restoring_its_stream: 6,
    streams::a_lost_closing_lets_no_client_close_the_stream_with_other_reads: 2,
    streams::batches_whose_holders_are_lost_before_the_acknowledgement_are_saved_again: 12,
    streams::batches_are_saved_again_if_the_job_is_set_back_before_the_acknowledgement: 6,
    streams::a_closed_stream_takes_no_other_reads_while_the_only_node_that_knows_it_is_unfit: 6,
    streams::a_second_host_may_return_at_any_moment_while_the_results_are_published: 24,
    streams::bindings_that_reached_only_a_lost_node_do_not_refuse_a_later_client: 8,
    streams::acknowledged_bindings_outlast_a_team_that_old_disks_have_made_forget_them: 3,
    streams::a_copy_that_rots_unread_is_replaced_before_the_other_is_lost: 12,
    streams::machines_that_share_a_name_acknowledge_nothing: 3,
    streams::a_client_waits_for_a_batch_that_fills_its_thin_link: 6,
    streams::a_client_waits_for_a_lookup_that_its_link_carries_in_bursts: 6,
    streams::the_answers_of_some_owners_are_progress: 6,
}
