//! The size and needs of the input, and each node's share of the threads and the memory.

pub mod demand;
pub mod input_size;
pub mod pipe_memory;
pub mod resources;
pub mod roles;
