//! The `thresh` executable.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    thresh::main(std::env::args_os(), |platform| platform)
}
