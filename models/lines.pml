/*
 * The line of tokens on a link that may be first used after a snapshot. `tokens.pml` has the rounds within a line.
 *
 * The lane has a kept line, which its other links have put in shared memory. This link begins in a passing line, and
 * goes over to the kept one with its first replica's message. Any frame can arrive at any time. The process may restart,
 * a write to shared memory may fail, and the machine is put back once.
 *
 * A token is a line and a salt, which is new at each draw. Kept lines are odd. Left out: all rounds but the first.
 */

#define LINES 3
#define DRAWS 3
#define NONE 255
#define PASSING 0

#define token(line, salt) ((line) * 4 + (salt))
#define line_of(t) ((t) / 4)
#define is_kept(t) ((t) != NONE && line_of(t) % 2 == 1)

byte own = PASSING, record = NONE, line = 1; /* The link's token, its record, and the lane's kept line. */
bool has_file = true;
byte heard = NONE;
int sent, sent_since, echoed;
byte lines = 1, draws;
byte snapshot = NONE, its_record, its_line;
bool had_file, is_restored, is_undone, is_witness, has_failed;

inline next_line() {
    line = 2 * lines + 1; lines++
}

inline arrive(t, is_since) {
    if :: heard == NONE || line_of(t) != line_of(heard) || t == heard ->
        /* Only frames of a kept link have replicas' messages. */
        assert(!(is_since && is_witness && is_kept(t) && !has_failed));
#ifdef PASSING_DISPLACES
        if :: t == own ->
#else
        if :: t == own && (is_kept(t) || !is_kept(heard)) ->
#endif
            heard = t; is_witness = is_witness || is_kept(t) && is_undone && !is_restored
        :: else fi
    :: else fi
}

proctype frames(byte t) {
end:
    do
    :: d_step { sent >> t & 1 -> arrive(t, false) }
    :: d_step { sent_since >> t & 1 -> arrive(t, true) }
    :: d_step { echoed >> t & 1 && line_of(t) == line_of(own) && t != own -> assert(is_restored) }
    od
}

init {
    byte t;
    atomic { do :: t < 8 * LINES -> run frames(t); t++ :: else -> break od; t = 0 };
end:
    do
    :: d_step { if :: is_restored -> sent_since = sent_since | 1 << own :: else -> sent = sent | 1 << own fi }
    :: d_step { heard != NONE -> echoed = echoed | 1 << heard }
    :: atomic { !is_kept(own) && draws < DRAWS && lines < LINES ->
#ifdef LINE_FOR_EACH_LINK
            next_line();
#endif
            own = token(line, draws); draws++; is_undone = snapshot != NONE;
            if
            :: record = own
            :: has_failed = true;
#ifndef FILE_OUTLASTS_A_FAILURE
               has_file = false
#endif
            fi }
    :: d_step { lines < LINES ->
#ifdef LINE_FOR_EACH_PROCESS
            next_line();
#else
            if :: !has_file -> next_line(); record = NONE; has_file = true :: else fi;
#endif
            own = (record == NONE -> PASSING : record) }
    :: d_step { snapshot == NONE -> snapshot = own; its_record = record; its_line = line; had_file = has_file }
    :: d_step { snapshot != NONE && !is_restored ->
            own = snapshot; record = its_record; line = its_line; has_file = had_file; is_restored = true }
    od
}
