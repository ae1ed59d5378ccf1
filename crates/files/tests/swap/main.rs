//! The swap of an assembly when it is interrupted or overtaken, and the formats that other builds must understand.

mod calls;
mod faults;
mod history;
mod republishing;
#[path = "../../../../tests/skipping.rs"]
mod skipping;

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use thresh_files::out::{self, CONTIGS, GRAPH, RECEIPT, SPECTRUM};
use thresh_files::{DRAFT_PREFIX, Drafts, Entry, FirstOut, Mark, MarkedFolder};

/// Takes a writer as far as the end of step 1. Each file holds `text`.
fn draft(out: &Path, id: u64, epoch: u64, names: &[&str], text: &str) -> (Drafts, Vec<Entry>) {
    let drafts = Drafts::new(out, id, epoch, 0);
    let files: Vec<_> = names.iter().map(|name| drafts.write(name, text.as_bytes()).unwrap()).collect();
    drafts.make_private_folder().unwrap();
    (drafts, files)
}

fn publish(out: &Path, id: u64, epoch: u64, names: &[&str], text: &str, force: bool) -> std::io::Result<()> {
    let (drafts, files) = draft(out, id, epoch, names, text);
    drafts.publish(&files, &[], text.into(), out::held(out)?.filter(|_| force))
}

fn assert_holds_only(out: &Path, text: &str) {
    assert_eq!(out::verify(out).unwrap(), text);
    assert_eq!([SPECTRUM, CONTIGS].map(|name| fs::read_to_string(out.join(name)).unwrap()), [text; 2]);
    assert_eq!(fs::read_dir(out).unwrap().count(), 3);
}

#[test]
fn a_writer_that_wakes_after_a_later_attempt_can_harm_nothing() {
    for (later_id, later_epoch) in [(2, 2), (3, 1)] {
        let folder = tempfile::tempdir().unwrap();
        let out = folder.path();
        publish(out, 1, 1, &[GRAPH, SPECTRUM, CONTIGS], "old", false).unwrap();
        let (sleeper, files) = draft(out, 2, 1, &[SPECTRUM, CONTIGS], "stale");
        publish(out, later_id, later_epoch, &[SPECTRUM, CONTIGS], "new", true).unwrap();
        assert!(sleeper.publish(&files, &[], "stale".into(), Some(later_id)).is_err());
        drop(sleeper);
        assert_holds_only(out, "new");
    }
}

#[test]
fn a_swap_that_stops_at_any_new_file_leaves_the_old_assembly() {
    let names = [GRAPH, SPECTRUM, CONTIGS];
    for stop in names {
        let folder = tempfile::tempdir().unwrap();
        let out = folder.path();
        publish(out, 1, 1, &names, "old", false).unwrap();
        assert!(publish(out, 2, 1, &names, "unforced", false).is_err());
        assert_eq!(out::verify(out).unwrap(), "old");

        let (drafts, files) = draft(out, 2, 1, &names, "interrupted");
        let is_its_draft = |name: &str| name.starts_with(DRAFT_PREFIX) && name.ends_with(stop);
        let draft = fs::read_dir(out).unwrap().flatten().find(|it| is_its_draft(&it.file_name().to_string_lossy()));
        fs::remove_file(draft.unwrap().path()).unwrap();
        assert!(drafts.publish(&files, &[], "interrupted".into(), Some(1)).is_err());
        // A process that is killed cleans nothing up.
        std::mem::forget(drafts);
        assert_eq!(out::verify(out).unwrap(), "old");
        publish(out, 3, 1, &[SPECTRUM, CONTIGS], "new", true).unwrap();
        assert_holds_only(out, "new");
    }
}

/// The publisher was paused before it could clear its private folder, in which the mark waits.
#[test]
fn a_writer_that_wakes_after_a_success_does_not_bring_back_the_mark_of_a_result_that_was_given_up() {
    let folder = tempfile::tempdir().unwrap();
    let out = folder.path();
    publish(out, 1, 1, &[SPECTRUM, CONTIGS], "same", false).unwrap();
    out::give_up(out, |_| true).unwrap();
    let (sleeper, files) = draft(out, 1, 2, &[SPECTRUM, CONTIGS], "same");
    sleeper.publish(&files, &[], "same".into(), Some(1)).unwrap();
    out::take_back(out, 1);
    drop(sleeper);
    assert!(!out::is_given_up(out).unwrap());
}

/// The second swap fails before its last file, since it is told to rename one draft twice.
#[test]
fn two_assemblies_with_one_id_are_not_mixed_by_a_swap_that_stops() {
    let folder = tempfile::tempdir().unwrap();
    let out = folder.path();
    publish(out, 1, 1, &[SPECTRUM, CONTIGS], "old", false).unwrap();
    let (drafts, files) = draft(out, 1, 2, &[SPECTRUM, CONTIGS], "new");
    let files = [0, 0, 1].map(|index| files[index].clone());
    assert!(drafts.publish(&files, &[], "new".into(), Some(1)).is_err());
    assert_holds_only(out, "old");
}

/// A node that was not in the team does this without asking first.
#[test]
fn an_old_assembly_is_not_removed_from_around_a_result_that_has_been_edited() {
    let folder = tempfile::tempdir().unwrap();
    let out = folder.path();
    publish(out, 1, 1, &[GRAPH, SPECTRUM, CONTIGS], "old", false).unwrap();
    fs::write(out.join(GRAPH), "own").unwrap();
    assert!(draft(out, 2, 1, &[], "").0.remove_old_assembly(&[CONTIGS, GRAPH], Some(1)).is_err());
    assert_eq!(out::finished(out).unwrap(), Some(1));
    draft(out, 2, 1, &[], "").0.remove_old_assembly(&[CONTIGS], Some(1)).unwrap();
    assert_eq!([GRAPH, CONTIGS].map(|name| out.join(name).exists()), [true, false]);
}

/// If this fails, users' existing folders would be taken for files of their own. Keep reading the old formats.
#[test]
fn receipts_and_marks_of_earlier_builds_are_understood() {
    let folder = tempfile::tempdir().unwrap();
    let out = folder.path();
    // The umask may let the group write to the files below.
    fs::set_permissions(out, std::os::unix::fs::PermissionsExt::from_mode(0o700)).unwrap();
    let entry = r#"{"name": "contigs.fa", "bytes": 9, "crc32": 3421780262, "modified": [1, 2]}"#;
    let receipt = format!(r#"{{"format": "thresh receipt 1", "id": 7, "request": "any", "files": [{entry}]}}"#);
    fs::write(out.join(RECEIPT), receipt).unwrap();
    fs::write(out.join(CONTIGS), "123456789").unwrap();
    assert_eq!((out::finished(out).unwrap(), out::verify(out).unwrap()), (Some(7), "any".into()));
    fs::write(out.join(CONTIGS), "123456780").unwrap();
    assert!(out::is_foreign(out, CONTIGS).unwrap());

    fs::write(out.join(".thresh-job-00ab-00cd-d4d32032-state"), "").unwrap();
    assert_eq!(MarkedFolder::at(out.to_owned()).mark().unwrap(), Some(Mark { build: 0xab, job: 0xcd }));
}

/// NFS does so for root, and a Windows share for everybody. Only root can play that here.
#[test]
fn a_filesystem_that_gives_files_another_owner_is_usable() {
    let folder = tempfile::tempdir().unwrap();
    let (out, nobody) = (folder.path(), 65_534);
    if !rustix::process::geteuid().is_root() || std::os::unix::fs::chown(out, Some(nobody), None).is_err() {
        return skipping::skip_for_want_of("root");
    }
    let publish_twice = || {
        // SAFETY: the call takes no pointer, and changes only who owns the files that this thread makes.
        unsafe { libc::setfsuid(nobody) };
        publish(out, 1, 1, &[GRAPH, SPECTRUM, CONTIGS], "old", false).unwrap();
        publish(out, 2, 1, &[SPECTRUM, CONTIGS], "new", true).unwrap();
        assert_holds_only(out, "new");
    };
    std::thread::scope(|scope| scope.spawn(publish_twice).join().unwrap());
    assert!(out::verify(out).unwrap_err().to_string().contains("belongs to another user"));
}

/// Another user can do this in a folder without the sticky bit, at any moment.
#[test]
fn another_file_under_the_name_of_a_draft_is_neither_written_to_nor_published() {
    let folder = tempfile::tempdir().unwrap();
    let out = folder.path();
    publish(out, 1, 1, &[CONTIGS], "old", false).unwrap();
    let (drafts, files) = draft(out, 2, 1, &[CONTIGS], "new");
    let open = || Drafts::new(out, 2, 1, 1).open_by(0, CONTIGS, drafts.inode_of(CONTIGS).unwrap());
    open().unwrap();

    let is_its_draft = |name: &str| name.starts_with(DRAFT_PREFIX) && name.ends_with(CONTIGS);
    let draft = fs::read_dir(out).unwrap().flatten().find(|it| is_its_draft(&it.file_name().to_string_lossy()));
    fs::rename(out.join(CONTIGS), draft.unwrap().path()).unwrap();
    for error in
        [open().err(), drafts.entry(CONTIGS, 0).err(), drafts.publish(&files, &[], "new".into(), Some(1)).err()]
    {
        assert!(error.unwrap().to_string().contains("has been exchanged"));
    }
    assert!(!out.join(CONTIGS).exists());
}

/// Hundreds of tasks do both at once, and neither may take longer than the others wait.
#[test]
fn an_untouched_assembly_is_not_read_through_at_the_start_nor_by_a_node_that_has_missed_the_end() {
    let folder = tempfile::tempdir().unwrap();
    let (out, text) = (folder.path(), "A".repeat(32 << 20));
    let (drafts, files) = draft(out, 1, 1, &[CONTIGS], &text);
    drafts.publish(&files, &[], "large".into(), None).unwrap();
    let looks: [fn(&Path) -> bool; 2] = [|out| out::ensure_no_clash(out, [CONTIGS]).is_ok(), out::looks_whole];
    for look in looks {
        let mut calls = 0..;
        assert!(calls::watching(&mut |_| calls.next().and(None), || look(out)));
        assert!(calls.start < 64, "{} calls", calls.start);
    }

    let (contigs, changed) = (out.join(CONTIGS), |it: fs::Metadata| (it.ctime(), it.ctime_nsec()));
    let published = contigs.metadata().unwrap().modified().unwrap();
    while contigs.metadata().map(changed).unwrap() <= out.join(out::RECEIPT).metadata().map(changed).unwrap() {
        let file = fs::File::options().write(true).open(&contigs).unwrap();
        file.write_all_at(b"a", 0).and_then(|()| file.set_modified(published)).unwrap();
    }
    assert_eq!(looks.map(|look| look(out)), [false; 2]);
}

#[test]
fn an_out_that_can_no_longer_be_opened_is_a_failure_of_this_hosts_mount() {
    let folder = tempfile::tempdir().unwrap();
    let drafts = Drafts::new(folder.path(), 1, 1, 0).only_in(Some(FirstOut::of(folder.path()).unwrap()));
    drop(folder);
    assert!(thresh_files::is_disk_failure(&drafts.make_private_folder().unwrap_err()));
}

/// Kept reads give the same id whenever they are assembled with the same options.
#[test]
fn a_writer_that_wakes_harms_no_later_result_with_the_id_that_it_was_to_replace() {
    let folder = tempfile::tempdir().unwrap();
    let out = folder.path();
    publish(out, 1, 1, &[SPECTRUM, CONTIGS], "first", false).unwrap();
    let (first, written) = (FirstOut::of(out).unwrap(), || out.join(RECEIPT).metadata().unwrap().modified().unwrap());
    let then = written();
    while written() == then {
        publish(out, 2, 2, &[SPECTRUM, CONTIGS], "second", true).unwrap();
    }
    publish(out, 1, 3, &[SPECTRUM, CONTIGS], "final", true).unwrap();
    let sleeper = Drafts::new(out, 2, Drafts::LAST_EPOCH, 0).only_in(Some(first));
    assert!(sleeper.make_private_folder().and_then(|()| sleeper.remove_old_assembly(&[CONTIGS], Some(1))).is_err());
    drop(sleeper);
    assert_holds_only(out, "final");
}
