//! Computes the build id: a digest of all source code that decides what a node sends, stores or computes.
//!
//! Different builds refuse each other's nodes and checkpoints. A version number would do that only if everyone who
//! changed a message, a hash function or a rule of assembly remembered to raise it. A digest cannot be forgotten.

use std::path::{Path, PathBuf};
use std::{env, fs};

/// These crates never run as part of a node.
const NOT_IN_A_NODE: [&str; 2] = ["reference", "simulate"];

fn main() {
    let crates = Path::new("..");
    let is_in_a_node = |path: &PathBuf| !NOT_IN_A_NODE.iter().any(|name| path.ends_with(name));
    let mut roots: Vec<_> = children(crates).into_iter().filter(is_in_a_node).map(|path| path.join("src")).collect();
    roots.push(crates.join("../Cargo.lock"));
    roots.retain(|root| root.exists());

    let mut digest = xxhash_rust::xxh3::Xxh3::new();
    for root in roots {
        println!("cargo::rerun-if-changed={}", root.display());
        add(&root, &mut digest);
    }
    let version = env::var("CARGO_PKG_VERSION").expect("Cargo sets it");
    println!("cargo::rustc-env=THRESH_VERSION={version}+{:016x}", digest.digest());
}

fn add(path: &Path, digest: &mut xxhash_rust::xxh3::Xxh3) {
    if path.is_dir() {
        children(path).iter().for_each(|child| add(child, digest));
    } else if path.extension().is_some_and(|extension| extension == "rs" || extension == "lock") {
        digest.update(path.as_os_str().as_encoded_bytes());
        digest.update(&fs::read(path).expect("the sources can be read"));
    }
}

fn children(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).expect("the sources can be listed");
    let mut paths: Vec<_> = entries.map(|entry| entry.expect("the sources can be listed").path()).collect();
    paths.sort();
    paths
}
