//! Files that an earlier version wrote must still open.
