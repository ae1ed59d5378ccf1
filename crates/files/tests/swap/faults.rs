//! An error, a kill, a power cut or another writer at each call of a swap. One whole assembly must always be left.

use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use thresh_files::out::{self, CONTIGS, GRAPH, MANIFEST, RECEIPT, SCAFFOLDS, SPECTRUM};
use thresh_files::{DRAFT_PREFIX, Drafts, recover};

use crate::calls::{OPEN_ON_NFS, watching};
use crate::history::{History, Image};

/// An assembly's id, and its files. Each file holds the id, as often as that says.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Assembly(u64, &'static [&'static str]);

const OLD: Assembly = Assembly(1, &[SCAFFOLDS, SPECTRUM, CONTIGS]);
const OLD_PARTS: Assembly = Assembly(2, &[SPECTRUM, MANIFEST]);
const NEW: Assembly = Assembly(3, &[GRAPH, SPECTRUM, CONTIGS]);
const NEW_PARTS: Assembly = Assembly(4, &[SPECTRUM, MANIFEST]);
const THIRD: Assembly = Assembly(5, &[SPECTRUM, CONTIGS]);

/// What OUT holds, and what replaces it.
const SWAPS: [(Option<Assembly>, Assembly); 4] =
    [(Some(OLD), NEW), (Some(OLD_PARTS), NEW_PARTS), (Some(NEW), NEW), (None, NEW)];

impl Assembly {
    fn text(self) -> String {
        self.0.to_string().repeat(self.0 as usize)
    }

    fn publish(self, out: &Path, epoch: u64, forfeited: Option<Self>) -> io::Result<()> {
        let (drafts, text) = (Drafts::new(out, self.0, epoch, 0), self.text());
        drafts.make_private_folder()?;
        let part = drafts.part_name(0, CONTIGS);
        let copies = [serde_json::json!({"host": "a", "file": part})];
        let listed =
            serde_json::json!({"bytes": text.len(), "crc32": crc32fast::hash(text.as_bytes()), "copies": copies});
        let manifest = serde_json::json!({CONTIGS: {"crc32": 0, "parts": [listed]}}).to_string();
        let write = |&name: &&str| drafts.write(name, if name == MANIFEST { &manifest } else { &text }.as_bytes());
        let files = self.1.iter().map(write).collect::<io::Result<Vec<_>>>()?;
        let parts = Vec::from_iter(self.1.contains(&MANIFEST).then_some(part.as_str()));
        parts
            .iter()
            .try_for_each(|part| drafts.write(part, text.as_bytes()).and_then(|it| drafts.install_parts(&[it])))?;
        drafts.publish(&files, &parts, self.0.into(), forfeited.map(|it| it.0))
    }
}

fn folder_with(old: Option<Assembly>) -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    old.inspect(|old| old.publish(folder.path(), 1, None).unwrap());
    folder
}

fn list(out: &Path) -> BTreeSet<String> {
    fs::read_dir(out).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap()).collect()
}

/// The assembly whose last file is in OUT. It must be whole, and no other's file may be beside it. Parts that no manifest
/// lists do not count.
#[track_caller]
fn finished(out: &Path) -> Option<Assembly> {
    let mut names = list(out);
    if !names.contains(CONTIGS) && !names.contains(MANIFEST) {
        return None;
    }
    let id = out::verify(out).unwrap_or_else(|error| panic!("{error}, among {names:?}"));
    let found = [OLD, OLD_PARTS, NEW, NEW_PARTS, THIRD].into_iter().find(|it| id == it.0).unwrap();
    names.retain(|name| ![DRAFT_PREFIX, "part-", ".parts-"].iter().any(|it| name.starts_with(it)) && name != RECEIPT);
    assert_eq!(names, found.1.iter().map(|it| it.to_string()).collect());
    Some(found)
}

/// The next command finds the old assembly or the new one, keeps it from a writer without `--force`, and can replace it.
fn is_recovered(image: &Image, old: Option<Assembly>, new: Assembly) {
    for is_forced_at_once in [false, true] {
        let folder = image.build();
        let (out, names) = (folder.path(), image.names());
        let (seen, held) = (finished(out), out::held(out).unwrap());
        let held = [old, Some(new)].into_iter().find(|it| it.map(|it| it.0) == held);
        let held = held.unwrap_or_else(|| panic!("no assembly is held in {names:?}"));
        assert!(seen.is_none() || seen == held, "{names:?}");
        if !is_forced_at_once {
            recover(out).unwrap();
            assert_eq!(finished(out), held, "{names:?}");
            assert!(held.is_none() || THIRD.publish(out, 1, None).is_err() && finished(out) == held, "{names:?}");
        }
        THIRD.publish(out, 1, held).unwrap();
        assert_eq!((finished(out), list(out).len()), (Some(THIRD), THIRD.1.len() + 1), "{names:?}");
    }
}

#[test]
fn an_error_at_any_call_of_a_swap_leaves_one_whole_assembly() {
    for (old, new) in SWAPS {
        for failing in 0.. {
            let (folder, mut calls) = (folder_with(old), 0..);
            let mut watcher = |_| (calls.next() == Some(failing)).then_some(libc::EIO);
            let published = watching(&mut watcher, || new.publish(folder.path(), 2, old));
            let found = finished(folder.path());
            assert!(
                found == Some(new) || found == old && published.is_err(),
                "call {failing}: {found:?}, {published:?}"
            );
            if calls.start <= failing {
                assert!(published.is_ok() && failing > 50);
                break;
            }
        }
    }
}

#[test]
fn a_file_of_the_old_assembly_that_cannot_be_looked_at_is_not_left_beside_the_new() {
    for failing in 0.. {
        let (folder, mut calls) = (folder_with(Some(OLD)), 0..);
        let mut watcher = |_| calls.next().filter(|call| (failing..failing + 2).contains(call)).map(|_| libc::EIO);
        if watching(&mut watcher, || NEW.publish(folder.path(), 2, Some(OLD))).is_ok() {
            assert_eq!(finished(folder.path()), Some(NEW));
        }
        if calls.start <= failing {
            break;
        }
    }
}

/// Nothing can be put back until the disk is mended.
#[test]
fn errors_from_any_call_of_a_swap_on_leave_one_assembly_for_the_next_command() {
    for failing in 0.. {
        let (folder, mut calls) = (folder_with(Some(OLD)), 0..);
        let mut watcher = |_| (calls.next() >= Some(failing)).then_some(libc::EIO);
        let published = watching(&mut watcher, || NEW.publish(folder.path(), 2, Some(OLD)));
        recover(folder.path()).unwrap();
        let found = finished(folder.path());
        assert!(found == Some(NEW) || found == Some(OLD) && published.is_err(), "call {failing}: {found:?}");
        if calls.start <= failing {
            break;
        }
    }
}

#[test]
fn a_kill_or_a_power_cut_at_any_call_of_a_swap_leaves_one_assembly_for_the_next_command() {
    for (old, new) in SWAPS {
        let folder = folder_with(old);
        let (history, published) = History::of(folder.path(), || new.publish(folder.path(), 2, old));
        published.unwrap();
        assert!(history.after_kills.len() > 10 && history.after_power_cuts.len() > history.after_kills.len());
        history.after_kills.union(&history.after_power_cuts).for_each(|image| is_recovered(image, old, new));
        assert_eq!(finished(history.durable.build().path()), Some(new));
    }
}

/// The folders that a kill leaves without any last file.
fn killed_amid_swap() -> Vec<Image> {
    let folder = folder_with(Some(OLD));
    let (history, _) = History::of(folder.path(), || NEW.publish(folder.path(), 2, Some(OLD)));
    Vec::from_iter(history.after_kills.into_iter().filter(|image| finished(image.build().path()).is_none()))
}

#[test]
fn so_does_one_at_any_call_of_undoing_a_swap() {
    let images = killed_amid_swap();
    for image in [&images[1], &images[images.len() - 1]] {
        let folder = image.build();
        let (history, recovered) = History::of(folder.path(), || recover(folder.path()));
        recovered.unwrap();
        history.after_kills.union(&history.after_power_cuts).for_each(|image| is_recovered(image, Some(OLD), OLD));
    }
}

/// Pauses `work` before each of its calls in turn, while `meanwhile` runs. The two are given the folder.
fn interleaving<T>(
    prepare: impl Fn() -> tempfile::TempDir,
    work: impl Fn(&Path) -> T,
    meanwhile: impl Fn(&Path),
    judge: impl Fn(&Path, T),
) {
    for paused in 0.. {
        let (folder, mut calls) = (prepare(), 0..);
        let mut watcher = |_| (calls.next() == Some(paused)).then(|| meanwhile(folder.path())).and(None);
        let result = watching(&mut watcher, || work(folder.path()));
        if calls.start <= paused {
            break;
        }
        judge(folder.path(), result);
    }
}

#[test]
fn a_writer_that_is_overtaken_at_any_call_leaves_the_other_jobs_assembly_whole() {
    for (old, new) in [(OLD, NEW), (OLD_PARTS, NEW_PARTS)] {
        let overtake =
            |out: &Path| THIRD.publish(out, 1, Some(old)).or_else(|_| THIRD.publish(out, 1, Some(new))).unwrap();
        let judge = |out: &Path, _| assert_eq!(finished(out), Some(THIRD));
        interleaving(|| folder_with(Some(old)), |out| new.publish(out, 2, Some(old)), overtake, judge);
    }
}

#[test]
fn a_command_that_begins_during_a_swap_does_not_disturb_it() {
    let begin = |out: &Path| {
        recover(out).unwrap();
        assert!(out::held(out).unwrap().is_some());
    };
    let judge =
        |out: &Path, published: io::Result<()>| assert_eq!((published.ok(), finished(out)), (Some(()), Some(NEW)));
    interleaving(|| folder_with(Some(OLD)), |out| NEW.publish(out, 2, Some(OLD)), begin, judge);
}

/// The command cannot see the writer's lock, as on a filesystem whose locks reach no other host.
#[test]
fn a_command_that_takes_a_live_writer_for_dead_leaves_one_whole_assembly() {
    let begin = |out: &Path| {
        list(out).iter().filter(|it| it.ends_with("-lock")).for_each(|it| fs::remove_file(out.join(it)).unwrap());
        recover(out).unwrap();
    };
    for (old, new) in SWAPS {
        let judge = |out: &Path, published: io::Result<()>| {
            let found = finished(out);
            assert!(found == Some(new) || found == old && published.is_err(), "{found:?}, {published:?}");
        };
        interleaving(|| folder_with(old), |out| new.publish(out, 2, old), begin, judge);
    }
}

#[test]
fn old_contigs_that_a_viewer_has_open_on_nfs_are_in_no_later_commands_way() {
    let folder = folder_with(Some(OLD));
    let out = folder.path();
    OPEN_ON_NFS.set(Some(out.join(CONTIGS).metadata().unwrap().ino()));
    NEW.publish(out, 2, Some(OLD)).unwrap();
    recover(out).unwrap();
    THIRD.publish(out, 1, Some(NEW)).unwrap();
    assert_eq!(out::verify(out).unwrap(), THIRD.0);
}

/// Whoever took it for a success would delete the saved reads, though the swap could still be undone.
#[test]
fn an_assembly_looks_whole_only_once_its_swap_cannot_be_undone() {
    let folder = folder_with(Some(OLD));
    let (history, _) = History::of(folder.path(), || NEW.publish(folder.path(), 2, Some(OLD)));
    for folder in history.after_kills.iter().map(Image::build).filter(|it| finished(it.path()) == Some(NEW)) {
        let out = folder.path();
        assert!(out::looks_whole(out));
        fs::remove_file(out.join(CONTIGS)).unwrap();
        recover(out).unwrap();
        assert_eq!(fs::read_to_string(out.join(GRAPH)).ok(), Some(NEW.text()));
    }
}

#[test]
fn a_command_that_is_overtaken_at_any_call_of_undoing_a_swap_harms_nothing() {
    let image = killed_amid_swap().pop().unwrap();
    for overtaker in [OLD, THIRD] {
        let overtake = |out: &Path| {
            recover(out)
                .and_then(|()| if overtaker == OLD { Ok(()) } else { THIRD.publish(out, 1, Some(OLD)) })
                .unwrap()
        };
        let judge = |out: &Path, recovered: io::Result<()>| {
            assert_eq!((recovered.map_err(|it| it.to_string()), finished(out)), (Ok(()), Some(overtaker)));
        };
        interleaving(|| image.build(), recover, overtake, judge);
    }
}

/// The user may have compressed the contigs, even those of a writer that was killed before it had cleaned up.
#[test]
fn an_assembly_without_its_last_file_is_still_replaced_only_by_force() {
    let folder = folder_with(Some(OLD));
    let (history, _) = History::of(folder.path(), || NEW.publish(folder.path(), 2, Some(OLD)));
    for folder in history.after_kills.iter().map(Image::build).filter(|it| finished(it.path()) == Some(NEW)) {
        let out = folder.path();
        recover(out).unwrap();
        fs::remove_file(out.join(CONTIGS)).unwrap();
        recover(out).unwrap();
        assert!(THIRD.publish(out, 1, None).unwrap_err().to_string().contains("holds a finished assembly"));
        assert_eq!(fs::read_to_string(out.join(GRAPH)).unwrap(), NEW.text());
    }
}

/// A swap that went on beside the removal could put files of the old assembly back.
#[test]
fn a_publisher_that_wakes_while_the_old_assembly_is_removed_mixes_nothing() {
    for paused in 0.. {
        let (folder, mut calls, mut left) = (folder_with(Some(OLD)), 0.., None);
        let out = folder.path();
        let remove = || {
            let drafts = Drafts::new(out, NEW_PARTS.0, Drafts::LAST_EPOCH, 1);
            drafts.make_private_folder().and_then(|()| drafts.remove_old_assembly(&[CONTIGS], Some(OLD.0)))
        };
        let mut watcher = |_| {
            if calls.next() == Some(paused) {
                left = Some(remove().and_then(|()| out::held(out)));
            }
            None
        };
        let _ = watching(&mut watcher, || NEW_PARTS.publish(out, 2, Some(OLD)));
        let Some(left) = left else { break };
        assert!(left.unwrap() != Some(OLD.0) && finished(out) != Some(OLD), "call {paused}");
    }
}

#[test]
fn no_power_cut_brings_back_the_mark_of_a_result_that_was_given_up() {
    let (folder, mut is_synced) = (folder_with(Some(NEW)), false);
    out::give_up(folder.path(), |_| true).unwrap();
    let mut watcher = |synced: Option<std::path::PathBuf>| {
        is_synced |= synced == folder.path().canonicalize().ok() && !out::is_given_up(folder.path()).unwrap();
        None
    };
    watching(&mut watcher, || out::take_back(folder.path(), NEW.0));
    assert!(is_synced);
}

#[test]
fn one_stale_handle_does_not_hide_a_jobs_folder() {
    let folder = tempfile::tempdir().unwrap();
    let job = thresh_files::JobFolder(folder.path().join("job"));
    job.create().unwrap();
    for failing in 0.. {
        let mut calls = 0..;
        let listed = watching(&mut |_| (calls.next() == Some(failing)).then_some(libc::ESTALE), || job.list());
        assert!(!matches!(listed, Ok(None)), "call {failing}");
        if calls.start <= failing {
            break;
        }
    }
}
