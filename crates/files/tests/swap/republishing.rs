//! A team that publishes twice may divide the results between its parts in another way.

use std::fs;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use serde_json::json;
use thresh_files::out::{self, CONTIGS, MANIFEST};
use thresh_files::{Drafts, recover};

use crate::history::History;

const FIRST: [&str; 2] = ["A", "CGT"];
const SECOND: [&str; 2] = ["AC", "GT"];

/// Takes the steps of a team, and gives the names of the parts.
fn publish(out: &Path, epoch: u64, texts: [&str; 2]) -> io::Result<[String; 2]> {
    let drafts = Drafts::new(out, 1, epoch, 0).in_turn(u64::from(texts == SECOND));
    drafts.make_private_folder()?;
    let names = [0, 1].map(|rank| drafts.part_name(rank, CONTIGS));
    let (mut parts, mut listed) = (Vec::new(), Vec::new());
    for (name, text) in names.iter().zip(texts.map(str::as_bytes)) {
        parts.push(drafts.write(name, text)?);
        listed.push(json!({"bytes": text.len(), "crc32": crc32fast::hash(text), "copies": [{"file": name}]}));
    }
    let files = [drafts.write(MANIFEST, json!({CONTIGS: {"crc32": 0, "parts": listed}}).to_string().as_bytes())?];
    drafts.ensure_publishable(&files, &[CONTIGS], None)?;
    drafts.install_parts(&parts)?;
    drafts.publish(&files, &names.each_ref().map(String::as_str), "any".into(), None)?;
    drafts.remove_earlier_parts().map(|()| names)
}

#[test]
fn no_kill_or_power_cut_leaves_a_part_that_the_next_command_takes_for_the_users() {
    for removes_manifest in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let [part, _] = publish(folder.path(), 1, FIRST).unwrap();
        fs::remove_file(folder.path().join(if removes_manifest { MANIFEST } else { &part })).unwrap();
        let (history, published) = History::of(folder.path(), || publish(folder.path(), 1, SECOND));
        published.unwrap();
        for image in history.after_kills.union(&history.after_power_cuts) {
            let folder = image.build();
            let out = folder.path();
            let resumed = recover(out).and_then(|()| out::ensure_no_clash(out, [MANIFEST]));
            let resumed = resumed.and_then(|()| publish(out, 2, FIRST)).and_then(|_| out::verify(out));
            resumed.unwrap_or_else(|error| panic!("{error}, among {:?}", image.names()));
        }
    }
}

#[test]
fn the_parts_that_the_manifest_lists_fit_together_after_any_kill() {
    let folder = tempfile::tempdir().unwrap();
    let first = publish(folder.path(), 1, FIRST).unwrap();
    let (history, published) = History::of(folder.path(), || publish(folder.path(), 1, SECOND));
    assert!(published.is_ok() && first.iter().all(|it| !folder.path().join(it).exists()));
    for image in history.after_kills.union(&history.after_power_cuts) {
        let folder = image.build();
        let manifest: serde_json::Value =
            serde_json::from_slice(&fs::read(folder.path().join(MANIFEST)).unwrap()).unwrap();
        let text = |part: &serde_json::Value| {
            fs::read_to_string(folder.path().join(part["copies"][0]["file"].as_str().unwrap())).unwrap()
        };
        let joined = String::from_iter(manifest[CONTIGS]["parts"].as_array().unwrap().iter().map(text));
        assert_eq!(joined, "ACGT", "among {:?}", image.names());
    }
}

#[test]
fn a_part_that_may_not_be_replaced_is_refused_before_any_other_is_replaced() {
    let folder = tempfile::tempdir().unwrap();
    let out = folder.path();
    let chmod = |path: &Path, mode| fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
    let [_, last] = publish(out, 1, FIRST).unwrap().map(|name| out.join(name));
    chmod(out, 0o755);
    chmod(&last, 0o664);
    assert!(publish(out, 1, SECOND).unwrap_err().to_string().contains("chmod -R go-w"));
    chmod(&last, 0o644);
    out::verify(out).unwrap();
}
