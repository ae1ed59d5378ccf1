//! What this machine has, and what Slurm has given to this process.

pub mod allocation;
pub mod machine;
pub mod slurm_step;
