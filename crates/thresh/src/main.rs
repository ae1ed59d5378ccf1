//! The `thresh` executable.

#[global_allocator]
static ALLOCATOR: thresh::Allocator = thresh::Allocator;

fn main() {
    thresh::main(std::env::args_os(), |platform| platform)
}
