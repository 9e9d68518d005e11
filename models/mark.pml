/*
 * The mark, by which a restart proves that its disk is not old. Such a start keeps its incarnation, and
 * `rejoin.pml` takes it to have forgotten nothing. This model shows that: the disk has everything that was
 * ever promised in that incarnation, the replica had caught up in it, and no other process is in it.
 *
 * A log is the set of its frames, and each frame is written once. The folder can be copied and put
 * back, or lose its newest frames. The mark's file can be copied and put back. The machine can reboot,
 * or be restored from a snapshot of its disk and memory, which costs its counter the time in between.
 * A second process can run beside the first, on a copy of the folder.
 *
 * A process that is inside the snapshot is killed at the restore, or goes on. It then promises nothing until
 * it has looked at the time, since it drops frames from its future. `KEEPS_ITS_ERA` is the rule by which that
 * look only renewed the mark, and `KEEPS_ITS_INCARNATION` voids the mark and lets the replica go on.
 *
 * How it finds that out, even amid steps of the sources or with its counter set forward, is in `era.pml`.
 * `COUNTER_IS_SET` shows what happens if it does not.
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
    byte whole_in;    /* The era in which the replica caught up, saved in `state_frame`. */
    byte state_frame
}
typedef Mark { byte era, frame; bool is_touched, has_lost_time }

Folder folder[2], backup, frozen_folder;
Mark mark, mark_copy, frozen_mark;
bool has_snapshot, was_whole;
byte frozen_era;  /* Of the process in the snapshot, if there is one. */

bool is_up[2], has_mark[2], is_whole[2], is_new[2];
byte era[2], start[2], unreported[2];
byte frames, starts;

byte promised[STARTS + 1];  /* The frames that peers were told of, by incarnation. */
bool caught_up[STARTS + 1];

#define copy_folder(to, from) to.log = from.log; to.incarnation = from.incarnation; \
    to.whole_in = from.whole_in; to.state_frame = from.state_frame
#define copy_mark(to, from) to.era = from.era; to.frame = from.frame; \
    to.is_touched = from.is_touched; to.has_lost_time = from.has_lost_time
#define kill(p) is_up[p] = false; has_mark[p] = false; is_whole[p] = false; is_new[p] = false; era[p] = 0; start[p] = 0; unreported[p] = 0
#define forget_mark mark.era = 0; mark.frame = 0; mark.is_touched = false; mark.has_lost_time = false

#ifdef IGNORES_THE_LOG
#define reaches(p) true
#else
#define reaches(p) ((folder[p].log & mark.frame) == mark.frame)
#endif
#ifdef IGNORES_THE_TIME
#define has_kept_time true
#else
#define has_kept_time !mark.has_lost_time
#endif
#ifdef IGNORES_FOREIGN_WRITES
#define is_untouched true
#else
#define is_untouched !mark.is_touched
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
            era[p] = (has_mark[p] && mark.era && reaches(p) && has_kept_time && is_untouched -> mark.era : starts);
#ifdef IGNORES_THE_ERA
            is_whole[p] = folder[p].whole_in && era[p] != starts;
#else
            is_whole[p] = folder[p].whole_in == era[p];
#endif
            is_new[p] = !is_whole[p]; start[p] = starts;
            if
            :: is_whole[p] ->
                assert((promised[folder[p].incarnation] & ~folder[p].log) == 0);
                assert(caught_up[folder[p].incarnation]);
                assert(!(is_up[1 - p] && !is_new[1 - p] && folder[1 - p].incarnation == folder[p].incarnation))
            :: else
            fi;
            /* Every start writes a frame, and takes the mark over. */
            folder[p].log = folder[p].log | 1 << frames;
            if
            :: has_mark[p] -> forget_mark; mark.era = era[p]; mark.frame = 1 << frames
            :: else
            fi;
            frames++ }
#ifdef SNAPSHOTS
    /* A running process finds that its counter has lost time. */
    :: d_step { is_up[p] && mark.has_lost_time && starts < STARTS ->
            starts++; mark.has_lost_time = false;
#ifndef KEEPS_ITS_ERA
            era[p] = starts; mark.era = starts;
#ifndef KEEPS_ITS_INCARNATION
            is_whole[p] = false; is_new[p] = true; start[p] = starts;
#endif
#endif
            assert(!is_whole[p] || (promised[folder[p].incarnation] & ~folder[p].log) == 0) }
#endif
    /* A frame is synced. It holds the replica's state, and its new incarnation if it needs one. */
    :: d_step { is_up[p] && !mark.has_lost_time && !unreported[p] && frames < FRAMES ->
            unreported[p] = 1 << frames; frames++;
            folder[p].log = folder[p].log | unreported[p];
            if
            :: is_new[p] -> folder[p].incarnation = start[p]; is_new[p] = false
            :: else
            fi;
#ifdef WHOLE_AT_ONCE
            folder[p].whole_in = era[p];
#else
            folder[p].whole_in = (is_whole[p] -> era[p] : 0);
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
    :: d_step { is_up[p] && !mark.has_lost_time && !is_new[p] && !is_whole[p] -> is_whole[p] = true; caught_up[folder[p].incarnation] = true }

    :: d_step { is_up[p] -> kill(p) }
    :: d_step { copy_folder(backup, folder[p]) }
    :: d_step { !is_up[p] -> copy_folder(folder[p], backup) }
    /* The end of the log is cut off. An earlier state, just as whole, may then be the newest. */
    :: d_step { !is_up[p] && folder[p].state_frame ->
            folder[p].log = folder[p].log & folder[p].state_frame - 1; folder[p].state_frame = 0 }
    od
}

inline restore() {
    kill(0); kill(1); copy_folder(folder[0], frozen_folder); copy_mark(mark, frozen_mark);
#ifndef COUNTER_IS_SET
    mark.has_lost_time = true
#endif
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
            frozen_era = (is_new[0] -> 0 : era[0]); was_whole = is_whole[0] }
    :: d_step { has_snapshot -> restore() }
    :: d_step { frozen_era ->
            restore(); is_up[0] = true; has_mark[0] = true; era[0] = frozen_era; is_whole[0] = was_whole }
#endif
    od
}
