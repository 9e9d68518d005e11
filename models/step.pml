/*
 * All sources may step together, by STEP ticks either way, and three lanes follow the rules of
 * ordering/src/past.rs. Each that is awake notices within that tick, and pauses until the next.
 *
 * Any question or answer may be lost, and LATE answers to lane 1 are any time on their way. FAULTS times, a
 * lane sleeps, restarts, reboots or loses its disk, for any length of time. Lane 0 has the one wrong
 * counter, which may stand still while it is away, or jump.
 *
 * What must hold:
 * - No timestamp is below one that was confirmed before, unless both its lanes are blind: see `blind`.
 * - A right counter that has not been away holds its lane up for at most the step back and one tick.
 *   With no step it never does, whatever the others suffer, and nor does a sleep or a restart.
 *
 * Left out: the width of intervals, and so a step too small to be seen; and lanes that do not hear
 * their masters. Proofs from clocks that are wrong in turn are in gate.pml.
 */

#define N 3
#ifndef FAULTS
#define FAULTS 1
#endif
#ifndef LATE
#define LATE 0
#endif
#ifndef STEP
#define STEP 2
#endif
#define START 11
#define STEP_AT 12
#define END (STEP_AT + STEP + 1)
#define AWAY 1               /* OUT_OF_TOUCH_MAX */
#define UNPROVED (AWAY + 1)  /* UNPROVED_MAX */
#define UNKNOWN 99
#define NOBODY N

mtype = { Firm, Leapt, Missed, Blank, Awake, Asleep, Frozen, Down };

byte now = START, highest, faults, late;
short step;
short offset[N];      /* Of the line that its clock follows. */
short error[N];       /* Of its clock, until its masters correct it. */
mtype state[N] = Awake;
bool pauses[N];       /* Until the next tick. */
bool blames_itself[N]; /* It then serves through that pause, and is no witness. */

byte proved[N] = START - 1, line[N] = START, reach[N], limit[N] = UNKNOWN, kept[N];
mtype word[N] = Firm;
byte seconded_by[N] = NOBODY;
bool adrift[N];
byte waived[N] = UNKNOWN;  /* Where votes have ended its wait. With `limit`, it is the code's `wait_ends`. */

/* An answer is fresh while its asker's clock has run steadily. The second is the late one. */
typedef Answer { byte from = NOBODY, to, reading, proof, bar, left_line_at; bool fresh, is_blind };
Answer answer[2];
#define unsettle(n) answer[1].fresh = answer[1].fresh && answer[1].to != n

/* Only the assertions read these. A lane is blind if its counter is wrong; if it passes its bar on a
 * proof from over AWAY before the step; or if it lacks a steady counter and believes blind lanes, of
 * which it takes two unless it has no disk. That last is no excuse below `owed`, which comes of a proof
 * that it had saved or has seen ahead of its clock. */
byte owed[N];
bool blind[N], blind_voter[N], was_away[N], lost_count[N], is_wrong;
hidden byte i;

#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))
#define time(n) (now + offset[n] + error[n])
/* After a step back, a tick of the new line counts as below the same tick of the old. */
#define rank(n) (2 * time(n) - (offset[n] < 0))
#define reads(n) (state[n] == Awake && (!pauses[n] || blames_itself[n]))
#ifdef NO_FLOOR
#define bar(n) 0
#else
#ifdef FIXED_MARGIN
#define cap(n) (proved[n] + 1)
#else
#define cap(n) (proved[n] + UNPROVED)
#endif
#ifdef VOTE_STOPS_THE_BOUND
#define stop(n) (limit[n] - UNPROVED)
#else
#define stop(n) limit[n]
#endif
#define bar(n) max(proved[n], min(min(reach[n], waived[n]), min(stop(n), cap(n))))
#endif
#define above(n) (reads(n) && time(n) >= bar(n))
#ifdef ALL_WITNESS
#define may_witness(n) reads(n)
#else
#define may_witness(n) (!pauses[n])
#endif
#define witnesses(n) (above(n) && may_witness(n))
#define is_unsteady(n) (word[n] == Leapt || word[n] == Missed)
#ifdef OLD_LEAP_RULE
/* As it was: a long leap kept a lane from being a witness, and not from stamping. */
#define stamps(n) (above(n) || reads(n) && is_unsteady(n) && time(n) >= proved[n])
#else
#define stamps(n) above(n)
#endif
#ifdef FIRM_IS_OUTVOTED
#define yields(n) (word[n] != Blank)
#else
#define yields(n) is_unsteady(n)
#endif
#define noticed(n) (state[n] != Awake || offset[n] == step)
#define is_right(n) (n != 0 || !is_wrong)

/* What a lane does with each reading. */
inline watch(n) {
    if
    :: adrift[n] -> reach[n] = max(reach[n], line[n]); limit[n] = UNKNOWN; waived[n] = UNKNOWN
    :: else
    fi;
    if
    :: adrift[n] && may_witness(n) -> adrift[n] = false; unsettle(n)
    :: else
    fi;
    line[n] = (adrift[n] -> line[n] : time(n));
    reach[n] = (reach[n] < proved[n] -> 0 : reach[n]);  /* It is as good as none, which saves states. */
#ifndef MISSED_TIME_IS_IGNORED
    if
    :: reads(n) && time(n) < proved[n] ->
        limit[n] = UNKNOWN; waived[n] = UNKNOWN;
        if
        :: reach[n] < proved[n] -> reach[n] = UNKNOWN; word[n] = Missed; seconded_by[n] = NOBODY
        :: else
        fi;
#ifndef SEEN_STEP_IS_OUTVOTED
        kept[n] = proved[n] + UNPROVED;
#endif
        owed[n] = proved[n] + UNPROVED
    :: else
    fi;
#endif
    /* Proofs may go on rising although no vote comes. */
    if
    :: !adrift[n] && reads(n) && proved[n] <= time(n) && time(n) < bar(n) -> limit[n] = min(limit[n], proved[n] + 2 * UNPROVED)
    :: else
    fi;
    /* It has passed its bar on a proof from too long before the step. A newer one opens its eyes. */
    if
    :: step < 0 && offset[n] == step && above(n) && time(n) <= STEP_AT && min(limit[n], proved[n] + UNPROVED) <= STEP_AT ->
        blind[n] = true
    :: is_right(n) && reads(n) && time(n) < proved[n] && proved[n] + AWAY >= STEP_AT -> blind[n] = false
    :: else
    fi
}

inline set_right(n, leapt) {
    if
    :: offset[n] != step || error[n] != 0 || state[n] == Down ->
#ifndef NO_PAUSE
        pauses[n] = true;
        if
        :: blames_itself[n] = false
        :: leapt && (offset[n] + error[n] > step || step == 0) -> blames_itself[n] = true
        fi;
#endif
        adrift[n] = true; seconded_by[n] = NOBODY; unsettle(n);
        offset[n] = step; error[n] = 0
    :: else
    fi;
    state[n] = Awake;
    watch(n)
}

inline leap(n) {
    unsettle(n);
    word[n] = (word[n] == Firm -> Leapt : word[n])
}

inline go_away(n) {
    state[n] == Awake && faults < FAULTS ->
    faults++; was_away[n] = true;
    if
    :: state[n] = Asleep; leap(n)
    :: n == 0 -> state[n] = Frozen; blind[n] = true; lost_count[n] = true; is_wrong = true
    :: n == 0 -> error[n] = STEP; line[n] = min(line[n] + STEP, UNKNOWN); leap(n); blind[n] = true; lost_count[n] = true; is_wrong = true
    :: state[n] = Down; unsettle(n); limit[n] = UNKNOWN; waived[n] = UNKNOWN; line[n] = max(line[n], reach[n]);
        kept[n] = proved[n] + UNPROVED; owed[n] = kept[n]; word[n] = Leapt;
        if
        :: skip
        :: line[n] = UNKNOWN; lost_count[n] = true  /* A reboot. */
        :: line[n] = UNKNOWN; lost_count[n] = true; proved[n] = 0; kept[n] = 0; owed[n] = 0; word[n] = Blank
        fi
    fi
}

inline come_back(n) {
    if
    :: state[n] == Asleep -> set_right(n, true)
    :: state[n] == Down -> set_right(n, false)
    :: state[n] == Frozen ->
        /* If it stood still for just as long as time stepped back, it sees nothing at all. */
        if
        :: offset[n] + error[n] == step -> offset[n] = step; error[n] = 0
        :: else
        fi;
        set_right(n, true)
    :: state[n] == Awake && (offset[n] != step || error[n] != 0) -> set_right(n, error[n] != 0)
    fi
}

inline forget(it) {
    it.from = NOBODY; it.to = 0; it.reading = 0; it.proof = 0; it.bar = 0; it.left_line_at = 0;
    it.fresh = false; it.is_blind = false
}

inline take_vote(it, n) {
    limit[n] = min(limit[n], proved[n] + 2 * UNPROVED);
#ifdef ONE_VOTE_IS_ENOUGH
    seconded_by[n] = NOBODY + 1; blind_voter[n] = false;
#endif
    if
    :: word[n] == Blank || yields(n) && seconded_by[n] != NOBODY && seconded_by[n] != it.from ->
        if
        :: it.is_blind && owed[n] <= STEP_AT && (word[n] == Blank || is_unsteady(n) && blind_voter[n]) ->
            blind[n] = true
        :: else
        fi;
        waived[n] = min(waived[n], max(time(n), kept[n])); line[n] = time(n); adrift[n] = false
    :: yields(n) && seconded_by[n] == NOBODY ->
        seconded_by[n] = it.from; blind_voter[n] = it.is_blind
    :: else
    fi
}

inline hear(it, n) {
#ifdef OLD_MARGIN_RULE
    /* As it was: a lane that had been away took its peer's margin with the proof. */
    reach[n] = (it.proof > proved[n] -> max(reach[n], it.bar) : reach[n]);
#endif
#ifdef STALE_VOTE_COUNTS
    it.fresh = reads(n);
#endif
    proved[n] = max(proved[n], it.proof);
    if
    :: it.fresh && it.reading != 0 && time(n) < reach[n] && it.reading <= time(n) && it.reading < it.left_line_at ->
        take_vote(it, n)
    :: else
    fi;
    watch(n);
    if
    :: it.fresh && it.reading != 0 && above(n) ->
        reach[n] = min(reach[n], bar(n)); limit[n] = UNKNOWN; waived[n] = UNKNOWN;
        if
        :: it.reading >= time(n) -> word[n] = Firm; seconded_by[n] = NOBODY; kept[n] = 0; owed[n] = 0; blind_voter[n] = false
        :: else
        fi;
#ifdef FLOOR_FROM_OWN_CLOCK
        proved[n] = max(proved[n], time(n))
#else
        proved[n] = max(proved[n], min(it.reading, time(n)))
#endif
    :: else
    fi;
    watch(n);
    forget(it)
}

/* The question carries the asker's proof, and the answer is given in the light of it. */
inline ask(a, b, it) {
    proved[b] = max(proved[b], proved[a]);
    watch(b);
    it.from = b; it.to = a; it.fresh = reads(a); it.is_blind = blind[b];
    it.reading = (witnesses(b) -> time(b) : 0); it.proof = proved[b];
#ifdef OLD_MARGIN_RULE
    it.bar = bar(b);
#endif
    it.left_line_at = (adrift[a] && line[a] > time(a) -> line[a] : UNKNOWN);
    if
    :: stamps(a) && it.reading == time(a) ->
        assert(rank(max(a, b)) >= highest || blind[a] && blind[b]);
        highest = max(highest, rank(max(a, b)))
    :: else
    fi
}

inline meet(a, b) {
    state[a] == Awake && state[b] == Awake ->
    if
    :: ask(a, b, answer[0]); if :: hear(answer[0], a) :: forget(answer[0]) fi
    :: a == 1 && late < LATE && answer[1].from == NOBODY -> late++; ask(a, b, answer[1])
    fi
}

inline tick() {
    now < END && (now < STEP_AT || noticed(0) && noticed(1) && noticed(2)) ->
    now++;
    for (i : 0 .. N - 1) {
        if
        :: state[i] == Frozen -> error[i]--
        :: else -> line[i] = min(line[i] + 1, UNKNOWN)
        fi;
        if
        :: state[i] == Awake -> pauses[i] = false; blames_itself[i] = false; watch(i)
        :: else
        fi
    };
    i = 0;
    if
    :: now == STEP_AT -> if :: step = -STEP :: step = STEP :: skip fi
    :: else
    fi
}

#define prompt(n) (was_away[n] || now < STEP_AT + max(0, -step) + 1 || above(n) || pauses[n] || !noticed(n))
#define unhindered(n) (step != 0 || lost_count[n] || !reads(n) || above(n))

active proctype world() {
    do
    :: atomic {
        if
        :: go_away(0) :: go_away(1) :: go_away(2)
        :: come_back(0) :: come_back(1) :: come_back(2)
        :: meet(0, 1) :: meet(1, 0) :: meet(0, 2) :: meet(2, 0) :: meet(1, 2) :: meet(2, 1)
        :: answer[1].from != NOBODY && state[answer[1].to] == Awake -> i = answer[1].to; hear(answer[1], i); i = 0
        :: tick()
        fi;
        assert(prompt(0) && prompt(1) && prompt(2));
        assert(unhindered(0) && unhindered(1) && unhindered(2))
    }
    od
}
