//! Ways in which restarts, moves and replacements once lost confirmed money, each told step by step.
//!
//! A story goes on when a step that it waits for does not come, since a sound design may refuse that
//! step. The world judges every turn of it, and the books and replies at its end.

mod filling;
mod former_ids;
mod former_leaders;
mod ghosts;
mod healing;
mod in_turn;
mod leaders;
mod marks;
mod old_copies;
mod operator;
mod parted;
mod searches;
mod story;
mod terms;
mod voters;
mod written_off;
