//! Compiles the allocator, mimalloc, without its large pages.
//!
//! mimalloc keeps blocks of 64 to 512 KiB in pages of 4 MiB, one or more for each size and thread, and what a page has
//! once touched stays resident while any of its blocks lives. That costs a node 10 MiB or more, which `--memory` does
//! not allow for (journal/memory.md). Only a flag of the C compiler turns it off, and `libmimalloc-sys` has no feature
//! for that flag. `.cargo/config.toml` could set it, but Cargo ignores that file when it is run from another folder.
//!
//! So this script compiles the sources of `libmimalloc-sys` again. The linker meets this copy first and takes it whole,
//! which leaves nothing to take from the other. A test in `src/memory.rs` checks that.

use std::path::PathBuf;

fn main() {
    let include = PathBuf::from(std::env::var_os("DEP_MIMALLOC_INCLUDE_DIR").expect("libmimalloc-sys sets it"));
    println!("cargo::rerun-if-changed=build.rs");
    cc::Build::new()
        .file(include.join("../src/static.c"))
        .include(&include)
        .define("MI_ENABLE_LARGE_PAGES", "0")
        .define("MI_DEBUG", "0")
        .flag("-ftls-model=initial-exec")
        .flag("-Wno-error=date-time")
        .warnings(false)
        .link_lib_modifier("+whole-archive")
        .compile("mimalloc_small_pages");
}
