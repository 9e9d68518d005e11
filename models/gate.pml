/*
 * The stamp and the gate (rules 1 and 2), between a front and one other machine.
 *
 * Either clock may go wrong, either way, and come right again at any moment. Frames are lost,
 * repeated and late. A request is owed a true timestamp if at most one of the two clocks was wrong
 * at any time between its arrival and its reply, whatever happened before.
 *
 * A frame carries its sender's reading, and the number of the last frame that it had from the front.
 * A witness's answer is such a frame here, and so is a participant's vote or the owner's answer on a hasty transfer.
 *
 * Left out: the width of intervals, a leap too small to be seen, restarts, and the log. Floors and
 * leads only ever raise a stamp, so here a timestamp is any time at or above it.
 */

#define START 3
#define END 5
#define FRAMES 2
#define REQUESTS 2
#define WRONG 3

#define FRONT 0
#define OTHER 1
#define reads(m) (now + error[m])
#define wrong_now ((error[FRONT] != 0) | (error[OTHER] != 0) << 1)
#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))

byte now = START;
short error[2];
bool were_wrong_together;

/* The front numbers its frames. Any that it has sent may reach the other machine at any time. */
byte sent;
/* The other machine's frame stays in the network until it sends another. */
byte frame_heard, frame_reading;

mtype = { idle, stamping, at_gate };
mtype stage = idle;
byte requests, arrived, first_frame, timestamp;
/* The machines that have been wrong since the request arrived, as bits. */
byte wrong;
/* The highest reading of the other machine that counts for this request. */
byte second;

/* The time that is proved past, and the front's first frame since its clock last leapt. */
byte proved, steady_from = 1;

#if defined(KEEP_SECOND_READING)
#define counts_at_gate (frame_reading <= reads(FRONT))
#elif defined(LATE_FRAME_COUNTS)
#define counts_at_gate (stage != idle)
#else
#define counts_at_gate (stage != idle && frame_heard >= first_frame)
#endif

#ifdef LATE_FRAME_STAMPS
#define counts_for_stamp true
#else
#define counts_for_stamp (frame_heard >= first_frame)
#endif

#ifdef PROVE_ACROSS_LEAP
#define proves true
#else
#define proves (frame_heard >= steady_from)
#endif

#ifdef PROVE_BY_ONE_CLOCK
#define proof frame_reading
#else
#define proof min(reads(FRONT), frame_reading)
#endif

inline set_error(m, to) {
    error[m] = to;
    wrong = (stage == idle -> 0 : wrong | wrong_now);
    were_wrong_together = were_wrong_together || wrong_now == 3;
    steady_from = (m == FRONT -> sent + 1 : steady_from)
}

inline change_clock(m) {
    if
    :: error[m] != 0 -> set_error(m, 0)
    :: error[m] == 0 -> set_error(m, WRONG)
    :: error[m] == 0 -> set_error(m, 0 - WRONG)
    fi
}

active proctype world() {
    do
    :: d_step { now < END -> now++ }
    :: atomic { change_clock(FRONT) }
    :: atomic { change_clock(OTHER) }
    :: d_step { sent < FRAMES -> sent++ }

    /* The other machine takes a frame, then reads its clock, then sends. */
    :: atomic { select(frame_heard : 0 .. sent); frame_reading = reads(OTHER) }

    :: d_step {
        stage == idle && requests < REQUESTS ->
        requests++;
        stage = stamping;
        arrived = now;
        first_frame = sent + 1;
        timestamp = reads(FRONT);
        wrong = wrong_now
    }

    /* The front takes the frame. */
    :: d_step {
        second = (counts_at_gate -> max(second, frame_reading) : second);
        proved = (proves -> max(proved, proof) : proved);
        /* One wrong clock, or one after another, never proves a time that has not come. */
        assert(proved <= now || were_wrong_together)
    }
    :: atomic {
        stage == stamping && counts_for_stamp ->
        timestamp = max(timestamp, frame_reading);
        if :: skip :: timestamp++ fi;
        stage = at_gate
    }

    :: d_step {
        stage == at_gate && timestamp < reads(FRONT) && timestamp < second ->
        /* P2 */
        assert(wrong == 3 || (arrived <= timestamp && timestamp < now));
        stage = idle;
        arrived = 0; first_frame = 0; timestamp = 0; wrong = 0;
#ifndef KEEP_SECOND_READING
        second = 0
#endif
    }
    od
}
