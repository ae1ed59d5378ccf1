//! Mutually authenticated connections from one shared secret.
