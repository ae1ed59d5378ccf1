//! The single-machine assembler that defines the right answer.
