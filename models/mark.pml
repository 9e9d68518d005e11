/*
 * The mark, by which a restart proves that its disk is not old. Such a start keeps its incarnation, and
 * `rejoin.pml` takes it to have forgotten nothing. This model shows that: the disk has everything that was
 * ever promised in that incarnation, the replica had caught up in it, and no other process is in it.
 *
 * A log is the set of its frames, and each frame is written once. The folder can be copied and put
 * back, or lose its newest frames. The mark's file can be copied and put back. The machine can reboot.
 * A second process can run beside the first, on a copy of the folder.
 *
 * With `SNAPSHOTS` the machine can be put back with its disk and memory, and its host then reports a new
 * generation. A process that is inside the snapshot is killed at the restore, or goes on from any point.
 * `NO_SIGNAL` shows the limit: a host that reports nothing.
 *
 * With `RELEASES` an operator says at any time, rightly or not, that the disk is good. That word must not be
 * taken after a restore that a process has seen, nor for a disk older than the masters remember.
 */

#ifndef FRAMES
#define FRAMES 5
#endif
#ifndef PROCESSES
#define PROCESSES 1
#endif
#define STARTS 3

typedef Folder {
    byte log;         /* A bit for each frame. */
    byte incarnation;
    byte rejoined_in; /* The id of the mark under which the replica caught up, saved in `state_frame`. */
    byte state_frame;
    bool has_record;  /* Of a restore. */
    byte whole_at;    /* How many frames there had been when it last saved that it had caught up. */
    /* For the checks only. */
    bool is_known_old;
    byte knows        /* It has written, or caught up on, so many frames. */
}
typedef Mark { byte id, frame; bool is_touched, has_old_generation }

Folder folder[2], backup, frozen_folder;
Mark mark, mark_copy, frozen_mark;
bool has_snapshot, was_whole;
byte frozen_id;   /* Of the process in the snapshot, if there is one. */

bool is_up[2], has_mark[2], is_whole[2], is_new[2], has_old_generation[2];
byte id[2], start[2], unreported[2];
byte frames, starts;
byte remembered;  /* The highest `whole_at` that the masters have heard. */

byte promised[STARTS + 1];  /* The frames that peers were told of, by incarnation. */
bool caught_up[STARTS + 1];

#define copy_folder(to, from) to.log = from.log; to.incarnation = from.incarnation; \
    to.rejoined_in = from.rejoined_in; to.state_frame = from.state_frame; to.has_record = from.has_record; \
    to.whole_at = from.whole_at; to.is_known_old = from.is_known_old; to.knows = from.knows
#define copy_mark(to, from) to.id = from.id; to.frame = from.frame; \
    to.is_touched = from.is_touched; to.has_old_generation = from.has_old_generation
#define kill(p) is_up[p] = false; has_mark[p] = false; is_whole[p] = false; is_new[p] = false; \
    has_old_generation[p] = false; id[p] = 0; start[p] = 0; unreported[p] = 0
#define forget_mark mark.id = 0; mark.frame = 0; mark.is_touched = false; mark.has_old_generation = false
#define has_all_promised(p) ((promised[folder[p].incarnation] & ~folder[p].log) == 0)

#ifdef IGNORES_THE_LOG
#define reaches(p) true
#else
#define reaches(p) ((folder[p].log & mark.frame) == mark.frame)
#endif
#ifdef MARK_HAS_NO_GENERATION
#define shows_restore(p) false
#else
#define shows_restore(p) (has_mark[p] && mark.id && mark.has_old_generation)
#endif
#ifdef IGNORES_FOREIGN_WRITES
#define is_untouched true
#else
#define is_untouched !mark.is_touched
#endif
#ifdef RUNS_ON
#define may_act(p) is_up[p]
#else
#define may_act(p) (is_up[p] && !has_old_generation[p])
#endif
#ifdef RELEASE_OVERRIDES_THE_RECORD
#define has_no_record(p) true
#else
#define has_no_record(p) !folder[p].has_record
#endif
#ifdef MASTERS_ARE_NOT_ASKED
#define is_as_remembered(p) true
#else
#define is_as_remembered(p) (folder[p].whole_at >= remembered)
#endif
#ifdef WHOLE_AT_ANY_TIME
#define may_save_whole_at(p) may_act(p)
#else
#define may_save_whole_at(p) (may_act(p) && is_whole[p])
#endif

active [PROCESSES] proctype process() {
    byte p = _pid;
end:
    do
    :: d_step { !is_up[p] && starts < STARTS && frames < FRAMES ->
            starts++; is_up[p] = true;
#ifdef NO_LOCK
            has_mark[p] = true;
#else
            has_mark[p] = !has_mark[1 - p];
#endif
            id[p] = (has_mark[p] && mark.id && reaches(p) && is_untouched && !shows_restore(p) && !folder[p].has_record ->
                mark.id : starts);
            folder[p].is_known_old = folder[p].is_known_old || shows_restore(p);
#ifndef START_RECORDS_NOTHING
            folder[p].has_record = folder[p].has_record || shows_restore(p);
#endif
#ifdef IGNORES_THE_ID
            is_whole[p] = folder[p].rejoined_in && id[p] != starts;
#else
            is_whole[p] = folder[p].rejoined_in == id[p];
#endif
            is_new[p] = !is_whole[p]; start[p] = starts;
            if
            :: is_whole[p] ->
                assert(has_all_promised(p));
                assert(caught_up[folder[p].incarnation]);
                assert(!(is_up[1 - p] && !is_new[1 - p] && folder[1 - p].incarnation == folder[p].incarnation))
            :: else
            fi;
            /* Every start writes a frame, and takes the mark over. */
            folder[p].log = folder[p].log | 1 << frames;
            if
            :: has_mark[p] -> forget_mark; mark.id = id[p]; mark.frame = 1 << frames
            :: else
            fi;
            frames++ }
    /* A running process finds a new generation before its next output. */
    :: d_step { is_up[p] && has_old_generation[p] ->
            folder[p].is_known_old = true;
#ifndef EXIT_RECORDS_NOTHING
            folder[p].has_record = true;
#endif
            kill(p) }
    /* A frame is synced. It holds the replica's state, and its new incarnation if it needs one. */
    :: d_step { may_act(p) && !unreported[p] && frames < FRAMES ->
            assert(!is_whole[p] || has_all_promised(p));
            unreported[p] = 1 << frames; frames++;
            folder[p].log = folder[p].log | unreported[p];
            if
            :: is_new[p] -> folder[p].incarnation = start[p]; is_new[p] = false
            :: else
            fi;
#ifdef WHOLE_AT_ONCE
            folder[p].rejoined_in = id[p];
#else
            folder[p].rejoined_in = (is_whole[p] -> id[p] : 0);
#endif
            folder[p].state_frame = unreported[p] }
    /* The lanes hear of it, and make their promises. */
    :: d_step { unreported[p] ->
            promised[folder[p].incarnation] = promised[folder[p].incarnation] | unreported[p];
#ifdef MARK_COMES_LATE
            unreported[p] = 0 }
    :: d_step { has_mark[p] && folder[p].state_frame -> mark.frame = folder[p].state_frame }
#else
            mark.frame = (has_mark[p] -> unreported[p] : mark.frame); unreported[p] = 0 }
#endif
    :: d_step { may_act(p) && !is_new[p] && !is_whole[p] -> is_whole[p] = true; caught_up[folder[p].incarnation] = true }
    /* It saves that it has caught up, tells its masters, and clears the record. */
    :: d_step { may_save_whole_at(p) ->
            folder[p].has_record = false;
            folder[p].is_known_old = folder[p].is_known_old && !is_whole[p];
#ifdef RELEASES
            folder[p].whole_at = frames; remembered = frames;
            folder[p].knows = (is_whole[p] -> frames : folder[p].knows)
#endif
       }
#ifdef RELEASES
    :: d_step { may_act(p) && !is_whole[p] && has_no_record(p) && is_as_remembered(p) ->
            assert(!folder[p].is_known_old && folder[p].knows >= remembered) }
#endif

    :: d_step { is_up[p] -> kill(p) }
#ifndef NO_BACKUPS
    :: d_step { copy_folder(backup, folder[p]) }
    :: d_step { !is_up[p] -> copy_folder(folder[p], backup) }
#endif
    /* The end of the log is cut off. An earlier state, just as whole, may then be the newest. */
    :: d_step { !is_up[p] && folder[p].state_frame ->
            folder[p].log = folder[p].log & folder[p].state_frame - 1; folder[p].state_frame = 0 }
    od
}

#ifdef NO_SIGNAL
#define SIGNAL false
#else
#define SIGNAL true
#endif

inline restore() {
    kill(0); kill(1); copy_folder(folder[0], frozen_folder); copy_mark(mark, frozen_mark);
    mark.has_old_generation = SIGNAL
}

active proctype machine() {
end:
    do
    :: d_step { kill(0); kill(1); forget_mark }
#ifdef COPIES
    :: d_step { copy_mark(mark_copy, mark) }
    :: d_step { !is_up[0] && !is_up[1] -> copy_mark(mark, mark_copy); mark.is_touched = true }
#endif
#ifdef SNAPSHOTS
    :: d_step { !has_snapshot ->
            has_snapshot = true; copy_folder(frozen_folder, folder[0]); copy_mark(frozen_mark, mark);
            frozen_id = (is_new[0] -> 0 : id[0]); was_whole = is_whole[0] }
    :: d_step { has_snapshot -> restore() }
    :: d_step { frozen_id ->
            restore(); is_up[0] = true; has_mark[0] = true; id[0] = frozen_id; is_whole[0] = was_whole;
            has_old_generation[0] = SIGNAL }
#endif
    od
}
