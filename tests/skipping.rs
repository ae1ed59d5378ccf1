//! The tests of several crates include this file.

/// Notes that a test is left out for want of something. Under `THRESH_SKIP_NOTHING`, that fails it.
#[track_caller]
pub fn skip_for_want_of(what: &str) {
    assert!(std::env::var_os("THRESH_SKIP_NOTHING").is_none(), "this takes {what}");
    eprintln!("this is skipped, since it takes {what}");
}
