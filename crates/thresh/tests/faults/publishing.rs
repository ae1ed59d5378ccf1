//! Promise 5 at the last step: what has gone wrong unseen is not published, and what is published is durable.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, PermissionsExt};

use thresh_cluster::{CONTIGS, MANIFEST};
use thresh_dna::{LETTERS, Spectrum};
use thresh_files::DRAFT_PREFIX;
use thresh_files::out::{self, RECEIPT};
use xxhash_rust::xxh3::xxh3_64;

use crate::harness::{Assembly, SAMPLE, Setup, eventually};
use crate::rig::{Event, OutEvent, OutFault, Spot};

/// Longer than any read, so that no batch holds the like.
const LONG_CONTIG: usize = 200;

fn unitigs_answer(name: &'static str) -> &'static str {
    str::from_utf8(SAMPLE.answer(Assembly::Unitigs, name)).unwrap()
}

/// As if by faulty memory: the damage is done inside TLS.
fn fails_with_swaps(assembly: Assembly, swaps: Vec<(Vec<u8>, Vec<u8>)>, complaint: &str) {
    let mut job = Setup { assembly, ..Setup::nodes(3).without_stream() }.start();
    job.change(|script| script.swaps = swaps);
    job.release_all();
    job.gives_up_saying(&[complaint, "nothing is published"]);

    job.change(|script| script.swaps.clear());
    job.start_all();
    job.succeeds();
}

#[test]
fn counts_that_are_one_more_than_the_reads_hold_are_not_published() {
    let mut spectrum = Spectrum::default();
    for (count, kmers) in unitigs_answer("spectrum.tsv").lines().filter_map(|line| line.split_once('\t')) {
        spectrum.add(count.parse().unwrap(), kmers.parse().unwrap());
    }
    let right = postcard::to_stdvec(&spectrum).unwrap();
    spectrum.add(1, 1);
    fails_with_swaps(Assembly::Unitigs, vec![(right, postcard::to_stdvec(&spectrum).unwrap())], "the counts add up to");
}

/// They have the right number of k-mers, so only the checksum can tell.
#[test]
fn contigs_with_a_wrong_base_are_not_published() {
    let contigs = unitigs_answer(CONTIGS).split('>').map(|record| record.lines().skip(1).collect::<String>());
    let base = |letter| LETTERS.iter().position(|&it| it == letter).unwrap() as u8;
    let mut swaps = Vec::new();
    for contig in contigs.filter(|contig| contig.len() >= LONG_CONTIG) {
        let forward: Vec<u8> = contig.bytes().map(base).collect();
        let backward = forward.iter().rev().map(|base| base ^ 3).collect();
        for strand in [forward, backward] {
            let pack = |four: &[u8]| four.iter().rev().fold(0, |byte, base| byte << 2 | base);
            let right: Vec<u8> = strand.chunks_exact(4).map(pack).collect();
            let mut wrong = right.clone();
            wrong[right.len() / 2] ^= 1;
            swaps.push((right, wrong));
        }
    }
    fails_with_swaps(Assembly::Unitigs, swaps, "the k-mers in the contigs");
}

/// Only a finished contig is packed from its first base to its last, so this damage is done in its last shuffle.
#[test]
fn joined_contigs_that_are_damaged_as_they_are_sorted_are_not_published() {
    let base = |letter| LETTERS.iter().position(|&it| it == letter).unwrap() as u8;
    let pack = |four: &[u8]| four.iter().rev().fold(0, |byte, &letter| byte << 2 | base(letter));
    let swap = |contig: &[u8]| {
        let right: Vec<u8> = contig.chunks_exact(4).map(pack).collect();
        let mut wrong = right.clone();
        wrong[right.len() / 2] ^= 1;
        (right, wrong)
    };
    let contigs = SAMPLE.answer(Assembly::Pairs, CONTIGS).split(|&byte| byte == b'\n').skip(1).step_by(2);
    let swaps = contigs.filter(|contig| contig.len() > 1000).map(swap).collect();
    fails_with_swaps(Assembly::Pairs, swaps, "the sorted contigs");
}

/// Rank 0 is held in the midst of writing, so nobody has read anything back.
fn a_changed_byte_is_noticed(setup: Setup, host: usize) {
    let mut job = setup.start();
    job.run_until([0], Spot::PUBLISH);
    let is_begun = |file: &fs::DirEntry| {
        file.file_name().to_string_lossy().ends_with(CONTIGS) && file.metadata().is_ok_and(|it| it.len() > 0)
    };
    let draft = eventually("a node has written", || fs::read_dir(job.out(host)).unwrap().flatten().find(is_begun));
    let draft = File::options().write(true).open(draft.path()).unwrap();
    draft.write_all_at(b"?", draft.metadata().unwrap().len() - 1).unwrap();
    job.release_all();
    job.gives_up_saying(&["does not hold what was written", "run the same command again"]);
}

#[test]
fn a_draft_with_a_changed_byte_is_not_published_on_one_host() {
    a_changed_byte_is_noticed(Setup { hosts: vec![0; 3], ..Setup::nodes(3) }, 1);
}

#[test]
fn a_draft_with_a_changed_byte_is_not_published_in_parts() {
    a_changed_byte_is_noticed(Setup::nodes(3).with("--parts"), 1);
}

#[test]
fn a_draft_with_a_changed_byte_is_not_published_if_another_host_has_sent_it() {
    a_changed_byte_is_noticed(Setup { separate_outs: true, ..Setup::nodes(3) }, 0);
}

/// The node reads its own text back, and leaves no hole.
#[test]
#[cfg(target_os = "linux")]
fn a_draft_that_a_nodes_writes_have_not_reached_is_not_published() {
    let mut job = Setup { hosts: vec![0; 3], ..Setup::nodes(3).without_stream() }.start();
    job.change(|script| _ = script.outs.insert(1, OutFault::OwnView));
    job.release_all();
    job.gives_up_saying(&["does not hold what was written"]);
}

#[test]
#[cfg(target_os = "linux")]
fn a_host_whose_mount_of_out_is_stale_is_left_out() {
    is_left_out_for(OutFault::Stale);
}

#[test]
#[cfg(target_os = "linux")]
fn a_host_whose_out_turns_read_only_is_left_out() {
    is_left_out_for(OutFault::ReadOnly);
}

#[test]
#[cfg(target_os = "linux")]
fn a_publisher_that_runs_out_of_descriptors_is_left_out() {
    is_left_out_for(OutFault::NoDescriptors);
}

#[cfg(target_os = "linux")]
fn is_left_out_for(fault: OutFault) {
    let mut job = Setup { separate_outs: true, ..Setup::nodes(4).without_stream() }.start();
    job.change(|script| _ = script.outs.insert(0, fault));
    job.release_all();
    (1..4).for_each(|node| job.node(node).succeeds());
    assert!(job.has_seen(&Event::OutFailed(fault)));
    SAMPLE.check(job.setup.assembly, |name| fs::read(job.out(1).join(name)).unwrap());
}

/// On NFS, a host that reads or deletes a file while another replaces it is told that the file is stale.
#[test]
#[cfg(target_os = "linux")]
fn one_node_publishes_the_parts_of_all_hosts_that_share_a_folder() {
    let mut job = Setup { shares_parts: true, ..Setup::nodes(4).without_stream().with("--parts") }.run();
    job.ends_well();
    let is_publishing =
        |event: &Event| matches!(event, Event::Out(_, OutEvent::Naming(it)) if it == RECEIPT || it == MANIFEST);
    let publishers = job.events().into_iter().filter(|(_, event)| is_publishing(event)).map(|(node, _)| node);
    assert_eq!(publishers.collect::<BTreeSet<_>>(), [0].into());
    out::verify(&job.out(0)).unwrap();
}

/// That takes longer than the leader waits for a node that shows no progress.
#[test]
#[cfg(target_os = "linux")]
fn a_publisher_that_has_many_old_parts_to_move_is_not_left_out() {
    let mut job = Setup { shares_parts: true, ..Setup::nodes(3).without_stream().with("--parts") }.start();
    let old = thresh_files::Drafts::of_lone_writer(&job.out(0));
    old.install_parts(&Vec::from_iter((0..28).map(|rank| old.write(&old.part_name(rank, CONTIGS), b"").unwrap())))
        .unwrap();
    job.change(|script| _ = script.outs.insert(0, OutFault::MovesCrawl));
    job.release_all();
    job.ends_well();
    let run: thresh_report::Run = serde_json::from_slice(&fs::read(job.out(0).join("run.json")).unwrap()).unwrap();
    assert!(run.job.faults.iter().all(|fault| fault.node != Some(0)), "{:?}", run.job.faults);
}

#[test]
fn a_shared_folder_that_has_lost_all_parts_of_a_host_is_not_whole() {
    let mut job = Setup { shares_parts: true, ..Setup::nodes(3).without_stream().with("--parts") }.run();
    job.ends_well();
    let manifest: serde_json::Value = serde_json::from_slice(&fs::read(job.out(0).join(MANIFEST)).unwrap()).unwrap();
    let parts = manifest.as_object().unwrap().values().flat_map(|document| document["parts"].as_array().unwrap());
    for copy in parts.flat_map(|part| part["copies"].as_array().unwrap()).filter(|copy| copy["host"] != "host-0") {
        fs::remove_file(job.out(0).join(copy["file"].as_str().unwrap())).unwrap();
    }
    assert!(out::verify(&job.out(0)).unwrap_err().to_string().contains("is missing or changed"));
}

#[test]
#[cfg(target_os = "linux")]
fn another_host_keeps_the_second_copy_of_the_results_if_the_first_to_be_asked_has_no_room() {
    let mut job = Setup { separate_outs: true, ..Setup::nodes(3) }.start();
    job.change(|script| _ = script.outs.insert(1, OutFault::Full));
    job.release_all();
    job.supply_stream();
    job.survives_losing(&[1]);
    assert!(job.has_seen(&Event::OutFailed(OutFault::Full)));
    out::verify(&job.out(2)).unwrap();
}

#[test]
#[cfg(target_os = "linux")]
fn the_other_hosts_publish_if_the_first_has_no_room() {
    for (setup, whole) in
        [(Setup { hosts: vec![0, 1, 1], ..Setup::nodes(3).without_stream() }, 1..2), (Setup::nodes(3), 1..3)]
    {
        let mut job = Setup { separate_outs: true, ..setup }.start();
        job.change(|script| _ = script.outs.insert(0, OutFault::Full));
        job.release_all();
        job.supply_stream();
        job.ends_well();
        assert!(job.has_seen(&Event::OutFailed(OutFault::Full)));
        whole.for_each(|host| SAMPLE.check(job.setup.assembly, |name| fs::read(job.out(host).join(name)).unwrap()));
    }
}

#[test]
#[cfg(target_os = "linux")]
fn the_second_of_two_nodes_publishes_if_the_first_has_no_room() {
    let mut job = Setup { separate_outs: true, ..Setup::nodes(2).without_stream() }.start();
    job.change(|script| _ = script.outs.insert(0, OutFault::Full));
    job.release_all();
    job.ends_well();
    SAMPLE.check(job.setup.assembly, |name| fs::read(job.out(1).join(name)).unwrap());
}

#[test]
#[cfg(target_os = "linux")]
fn the_other_hosts_keep_the_parts_if_one_has_no_room() {
    let mut job = Setup::nodes(3).without_stream().with("--parts").start();
    job.change(|script| _ = script.outs.insert(1, OutFault::Full));
    job.release_all();
    job.ends_well();
    assert!(job.has_seen(&Event::OutFailed(OutFault::Full)));
    [0, 2].into_iter().for_each(|host| _ = out::verify(&job.out(host)).unwrap());
}

/// In the first case the others have no other folder. In the second, a stream's results would be on one host only.
#[test]
#[cfg(target_os = "linux")]
fn a_full_folder_that_the_others_cannot_stand_in_for_ends_the_job() {
    for setup in [Setup::nodes(3), Setup { separate_outs: true, ..Setup::nodes(2) }] {
        let mut job = setup.start();
        job.change(|script| _ = script.outs.insert(0, OutFault::Full));
        job.release_all();
        job.supply_stream();
        job.gives_up_saying(&["No space left", "run the same command again"]);
    }
}

#[test]
fn every_folder_of_parts_gets_the_reports() {
    let mut job = Setup::nodes(3).without_stream().with("--parts").run();
    job.ends_well();
    for (host, name) in job.all().flat_map(|host| thresh_report::FILES.map(|name| (host, name))) {
        assert!(fs::read(job.out(host).join(name)).ok() == fs::read(job.out(0).join(name)).ok(), "{name} on {host}");
        out::verify(&job.out(host)).unwrap();
    }
}

#[test]
#[cfg(target_os = "linux")]
fn every_result_is_synced_before_the_last_one_gets_its_name() {
    for (setup, last) in [(Setup::nodes(3), CONTIGS), (Setup::nodes(3).with("--parts"), MANIFEST)] {
        let mut job = setup.run();
        job.supply_stream();
        job.ends_well();
        let out = job.out(0);
        let in_out = |(_, event)| match event {
            Event::Out(folder, event) if out.ends_with(&folder) => Some(event),
            _ => None,
        };
        let events: Vec<_> = job.events().into_iter().filter_map(in_out).collect();
        let naming = events.iter().rposition(|event| *event == OutEvent::Naming(last.to_owned())).unwrap();
        let (before, after) = events.split_at(naming);

        let names = fs::read_dir(&out).unwrap().map(|entry| entry.unwrap().file_name().display().to_string());
        let names: Vec<_> = names.filter(|name| !name.starts_with(DRAFT_PREFIX)).collect();
        assert!(["run.json", "report.html", "spectrum.tsv"].iter().all(|name| names.iter().any(|it| it == name)));
        for name in names {
            let content = OutEvent::ContentSynced(xxh3_64(&fs::read(out.join(&name)).unwrap()));
            assert!(before.contains(&content), "{name} is not synced before {last} appears");
            let has_name = |event: &OutEvent| matches!(event, OutEvent::NamesSynced(names) if names.contains(&name));
            let in_time = if name == last { after } else { before };
            assert!(in_time.iter().any(has_name), "the name {name} is not synced in time");
        }
    }
}

/// Whoever can write to OUT can give a draft's name to another of the user's files, such as an earlier sample's contigs.
#[test]
fn a_file_that_has_taken_the_name_of_a_draft_is_not_published() {
    let mut job = Setup::nodes(3).start();
    job.run_until([0], Spot::PUBLISH);
    let is_draft = |file: &fs::DirEntry| file.file_name().to_string_lossy().ends_with(CONTIGS);
    let draft = eventually("there is a draft", || fs::read_dir(job.out(0)).unwrap().flatten().find(is_draft));
    fs::write(job.path("earlier.fa"), ">ctg1\nACGT\n").unwrap();
    fs::set_permissions(job.path("earlier.fa"), PermissionsExt::from_mode(0o644)).unwrap();
    fs::rename(job.path("earlier.fa"), draft.path()).unwrap();
    job.release_all();
    job.gives_up_saying(&["has been exchanged", "run the same command again"]);
    assert!(!job.out(0).join(CONTIGS).exists());
}
