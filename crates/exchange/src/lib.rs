//! The one primitive by which the nodes of a team move data.
