/*
 * The tokens on one link, by which a peer finds that a machine was put back with no signal from its host.
 *
 * Every frame of the machine carries its token: a line, a round and a salt. Every frame of the peer echoes the newest
 * token that it has had. Any frame that was ever sent can arrive at any time, and any number of times. Either process
 * may restart, and either machine may reboot. The machine is put back to a snapshot once, with its memory.
 *
 * A salt is 1 if it was drawn after the restore, and otherwise 0. Real salts are random, and may meet by chance.
 * Left out: what the frames say, which is in `chain.pml`, and the same exchange in the other direction.
 */

#define ROUNDS 3
#define LINES 2
#define NONE 255

#define token(line, round, salt) ((line) * 8 + (round) * 2 + (salt))
#define line_of(t) ((t) / 8)
#define round_of(t) ((t) % 8 / 2)
#define has(set, t) ((set) >> (t) & 1)

byte own, kept; /* The machine's token, in its process and in its shared memory. */
bool is_echoed;
byte heard = NONE, heard_kept = NONE; /* The peer's. */
int sent, sent_since, echoed; /* Sets of tokens. The second is of the frames that left after the restore. */
int undone; /* The tokens that were drawn after the snapshot and before the restore. */
byte snapshot = NONE;
bool was_echoed, is_restored, has_stopped;
bool is_witness; /* The peer had an undone token before the restore, and has not rebooted since. */
byte lines = 1;

#ifdef NO_SALT
#define salt 0
#else
#define salt is_restored
#endif
#ifdef DRAWS_UNASKED
#define may_draw true
#else
#define may_draw is_echoed
#endif
#ifdef LATE_ECHO_IS_A_FORK
#define was_never_sent(t) (line_of(t) == line_of(own) && t != own)
#else
#ifdef NO_LINES
#define was_never_sent(t) (round_of(t) >= round_of(own) && t % 8 != own % 8)
#else
#define was_never_sent(t) (line_of(t) == line_of(own) && round_of(t) >= round_of(own) && t != own)
#endif
#endif
#define is_in_line(t) (heard == NONE || line_of(t) != line_of(heard) || t == heard || round_of(t) > round_of(heard))

inline arrive(t, is_since) {
#ifndef PEER_ACTS_AT_ONCE
    if :: is_in_line(t) ->
#endif
        /* The peer acts on the frame. A machine that has rebooted recovers by itself. */
        assert(!(is_since && is_witness && line_of(t) == line_of(snapshot)))
#ifndef PEER_ACTS_AT_ONCE
    :: else fi
#endif
    ;
    /* Only a frame of the present boot begins a line. */
    if :: is_in_line(t) && (heard != NONE && line_of(t) == line_of(heard) || line_of(t) == line_of(own)) ->
        heard = t;
#ifndef PEER_FORGETS
        heard_kept = t;
#endif
        is_witness = (is_witness || has(undone, t) && !is_restored) && line_of(t) == line_of(snapshot)
    :: else fi
}

proctype frames(byte t) {
end:
    do
    :: d_step { has(sent, t) -> arrive(t, false) }
    :: d_step { has(sent_since, t) -> arrive(t, true) }
    :: d_step { has(echoed, t) && !has_stopped ->
            if
            :: was_never_sent(t) -> assert(is_restored); has_stopped = true
            :: else -> assert(!(is_restored && is_witness && t == heard && line_of(t) == line_of(own))); is_echoed = is_echoed || t == own
            fi }
    od
}

init {
    byte t;
    atomic { do :: t < 8 * LINES -> run frames(t); t++ :: else -> break od; t = 0 };
end:
    do
    :: d_step { !has_stopped ->
            if :: may_draw && round_of(own) < ROUNDS ->
                own = token(line_of(own), round_of(own) + 1, salt); is_echoed = false;
                if :: snapshot != NONE && !is_restored -> undone = undone | 1 << own :: else fi
            :: else fi;
#ifndef SENDS_UNKEPT
            kept = own;
#endif
            if :: is_restored -> sent_since = sent_since | 1 << own :: else -> sent = sent | 1 << own fi }
#ifdef SENDS_UNKEPT
    :: kept = own
#endif
    :: d_step { heard != NONE -> echoed = echoed | 1 << heard }
    :: d_step { own = kept; is_echoed = false }
    :: d_step { heard = heard_kept }
    :: d_step { heard = NONE; heard_kept = NONE; is_witness = false }
    /* A reboot in the undone time is left out: the crash vector tells of that. */
    :: d_step { lines < LINES && (snapshot == NONE || is_restored) ->
            own = token(lines, 0, 0); kept = own; lines++; is_echoed = false; has_stopped = false }
    :: d_step { snapshot == NONE -> snapshot = own; was_echoed = is_echoed }
    :: d_step { snapshot != NONE && !is_restored -> own = snapshot; kept = own; is_echoed = was_echoed; is_restored = true }
    od
}
