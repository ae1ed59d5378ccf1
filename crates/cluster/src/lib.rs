//! A node of a job.
