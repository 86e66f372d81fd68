//! The state machine against a simple model, and at its boundaries.

mod boundaries;
mod model;
mod packed;
mod random;
