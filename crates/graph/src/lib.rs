//! The distributed de Bruijn graph.
