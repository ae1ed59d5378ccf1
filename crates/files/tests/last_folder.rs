//! A thread remembers the folder to which it has last walked. That must hide no change of the path.

#![allow(clippy::disallowed_methods)]

#[path = "../../../tests/skipping.rs"]
mod skipping;

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, lchown, symlink};

use thresh_files::read_text;

const NEIGHBOUR: u32 = 61_002;

#[test]
fn a_link_is_refused_though_its_path_has_just_led_elsewhere() {
    if !rustix::process::geteuid().is_root() {
        return skipping::skip_for_want_of("root");
    }
    // It takes the place of the folder, or that of the file.
    for (place, target) in [("open", "closed"), ("open/reads", "closed/reads")] {
        let root = tempfile::tempdir().unwrap();
        let at = |name: &str| root.path().join(name);
        for folder in ["open", "closed"] {
            fs::create_dir(at(folder)).unwrap();
            fs::write(at(folder).join("reads"), folder).unwrap();
        }
        fs::set_permissions(root.path(), Permissions::from_mode(0o755)).unwrap();
        fs::set_permissions(at("closed"), Permissions::from_mode(0o700)).unwrap();
        symlink(at(target), at("link")).unwrap();
        lchown(at("link"), Some(NEIGHBOUR), Some(NEIGHBOUR)).unwrap();
        (0..2).for_each(|_| assert_eq!(read_text(at("open/reads")).unwrap(), "open"));
        fs::rename(at(place), at("before")).and_then(|()| fs::rename(at("link"), at(place))).unwrap();
        for _ in 0..2 {
            let error = read_text(at("open/reads")).unwrap_err();
            assert!(error.to_string().contains("a link that another user"), "{error}");
        }
    }
}
