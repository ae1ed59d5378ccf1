//! The `thresh` executable.

#[global_allocator]
static ALLOCATOR: thresh::Allocator = thresh::Allocator;

/// The runtime allocates before it calls `main`, and this runs earlier still.
#[used]
// SAFETY: the section lists functions of this type, and this one needs nothing of the runtime.
#[unsafe(link_section = ".init_array")]
static FIRST_OF_ALL: extern "C" fn() = thresh::postpone_huge_pages;

fn main() {
    thresh::main(std::env::args_os(), |platform| platform)
}
