//! The state machine against a simple model, and at its boundaries.

mod boundaries;
mod catching_up;
mod model;
mod packed;
mod random;
