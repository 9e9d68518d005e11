//! Ways in which restarts, moves and replacements once lost confirmed money, each told step by step.
//!
//! A story goes on when a step that it waits for does not come, since a sound design may refuse that
//! step. The world judges every turn of it, and the books and replies at its end.

mod blurred;
mod filling;
mod former_ids;
mod ghosts;
mod healing;
mod in_turn;
mod leaders;
mod marks;
mod meetings;
mod old_copies;
mod old_marks;
mod operator;
mod parted;
mod searches;
mod second_entries;
mod second_futures;
mod snapshots;
mod steps_or_restores;
mod story;
mod terms;
mod undone_answers;
mod voters;
mod written_off;
