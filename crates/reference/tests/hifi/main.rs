//! Holds the rules for HiFi reads to the truth. The cluster shares them with the reference, so equal bytes say nothing about them.

mod cases;
mod floors;
mod judge;
mod sample;
