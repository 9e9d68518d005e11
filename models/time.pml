/*
 * Three references keep one time line, while one machine's clock may be wrong.
 *
 * Times are offsets from a perfect clock, so an honest counter stands still here. `truth` is the
 * line itself, which no process can see. It moves only while two references are paired, one step
 * towards the active one's line. Every interval ages by one step at each end meanwhile, up to the
 * ends of the range, where it is too wide to serve. A question and its answer are one step, and
 * any of them may be put off for ever, which covers crashes and partitions.
 *
 * What must hold: every interval that a right machine serves holds `truth`; there is never more
 * than one pair; and a cold start is above all that was said.
 *
 * Left out: the masters, which only add a third opinion; who is chosen, here 0 or 2 at will; and
 * a jump too small to be seen. The simulator covers those.
 *
 * With OPINIONS it is a second, coarser world, in which answers grow old and machines go wrong in
 * turn. That one says when an opinion counts as a second machine's.
 */

#define N 3
#define NOBODY N

#ifndef OPINIONS
#define TOP 3
#define FAR 9      /* Where a counter that has jumped puts its interval. */
#define COLD 15    /* The line of a candidate that has no usable time. */

byte truth = 1;
byte lo[N] = 1, hi[N] = 1;
bool knows[N] = true;
bool has_joined[N] = true;
byte pledge[N] = NOBODY;
byte line[N];
/* What r knew when it last heard that p backs it, moved on as if p still did. At r * N + p. */
bool backed[N * N];
byte from_lo[N * N], from_hi[N * N];
/* The masters' holdover: the last interval that they were given, aged. */
byte held_lo = 1, held_hi = 1;
byte waited;
byte wrong = NOBODY;
bool cloned, forgot;
/* A copy of reference 0 behind a partition, where only reference 2 can hear it. */
bool copy_backs_2;
/* Time itself, very coarsely: 1 is so late that no system clock has got there. */
bit late, said;
bit ceiling[N];
byte i;

#define at(r, p) ((r) * N + (p))
#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))
#define down(a) ((a) == 0 || (a) == FAR -> (a) : (a) - 1)
#define up(a) ((a) >= TOP -> (a) : (a) + 1)
#define towards(a, l) ((a) < (l) -> (a) + 1 : ((a) > (l) -> (a) - 1 : (a)))
#define misses(a, b) (knows[a] && knows[b] && (lo[a] > hi[b] || lo[b] > hi[a]))
#define too_wide(l, h) ((l) == 0 && (h) == TOP)
#define usable(r) (knows[r] && !too_wide(lo[r], hi[r]))
#define has_backer(r) (pledge[((r) + 1) % N] == (r) || pledge[((r) + 2) % N] == (r) || (r) == 2 && copy_backs_2)
#define paired(r) (pledge[r] == (r) && has_backer(r))
#define right(r) ((r) == wrong || !knows[r] || lo[r] <= truth && truth <= hi[r])

inline unback(r, p) { backed[at(r, p)] = false; from_lo[at(r, p)] = 0; from_hi[at(r, p)] = 0 }

/* A new pledge has a new id, so nobody takes it for the old one. */
inline promise(r, to) {
    pledge[r] = to; line[r] = 0; waited = 0;
    for (i : 0 .. N - 1) {
        unback(r, i);
#ifndef PLEDGE_HAS_NO_ID
        unback(i, r)
#endif
    };
    i = 0
}

inline pass_time() {
    for (i : 0 .. N - 1) {
        if
        :: paired(i) && line[i] != COLD && line[i] != FAR -> truth = towards(truth, line[i])
        :: else
        fi;
        if
        :: knows[i] -> lo[i] = down(lo[i]); hi[i] = up(hi[i])
        :: else
        fi
    };
    for (i : 0 .. N * N - 1) {
        if
        :: backed[i] && line[i / N] != COLD && from_lo[i] != FAR ->
            from_lo[i] = towards(from_lo[i], line[i / N]); from_hi[i] = towards(from_hi[i], line[i / N])
        :: else
        fi
    };
    i = 0;
    held_lo = down(held_lo); held_hi = up(held_hi)
}

/* What r does, with p and q as the other two. */
inline act(r, p, q) {
    if
    :: has_joined[r] && pledge[r] != p && p != 1 -> promise(r, p)
    :: has_joined[r] && pledge[r] != r && p < q && r != 1 ->
        promise(r, r);
        if
        :: usable(r) ->
            if :: line[r] = lo[r] :: line[r] = hi[r] fi;
#ifdef TAKEOVER_WITHOUT_DOUBT
            lo[r] = line[r]; hi[r] = line[r]
#endif
        :: else -> line[r] = COLD
        fi
    /* The active one hears that p backs it. */
#ifdef NO_BACKER
    :: pledge[r] == r && line[r] != COLD && knows[r] && !misses(r, p) ->
#else
    :: pledge[r] == r && pledge[p] == r && line[r] != COLD && knows[r] && !misses(r, p) ->
#endif
        if
        :: backed[at(r, p)] -> lo[r] = max(lo[r], from_lo[at(r, p)]); hi[r] = min(hi[r], from_hi[at(r, p)])
        :: else
        fi;
        backed[at(r, p)] = true; from_lo[at(r, p)] = lo[r]; from_hi[at(r, p)] = hi[r]
    /* A standby follows it. */
#ifdef FOLLOW_UNCHECKED
    :: pledge[r] == p && knows[p] -> knows[r] = true; lo[r] = lo[p]; hi[r] = hi[p]
#else
    :: pledge[r] == p && knows[p] && knows[r] && !misses(r, p) ->
        lo[r] = max(lo[r], lo[p]); hi[r] = min(hi[r], hi[p])
#endif
    /* It hears both others: it has joined, and takes their time if it has none or is outvoted. */
    :: p < q && knows[p] && knows[q] && !misses(p, q) && (!knows[r] || misses(r, p) && misses(r, q)) ->
        promise(r, NOBODY);
        ceiling[r] = ceiling[r] | ceiling[p] | ceiling[q];
        has_joined[r] = true; knows[r] = true; lo[r] = min(lo[p], lo[q]); hi[r] = max(hi[p], hi[q]);
        if :: wrong == r -> wrong = NOBODY :: else fi
    /* The masters take what two of the three say, once those have saved a ceiling above it. */
    :: r < p && knows[r] && knows[p] && !misses(r, p) ->
        ceiling[r] = ceiling[r] | late; ceiling[p] = ceiling[p] | late; said = late;
        held_lo = min(lo[r], lo[p]); held_hi = max(hi[r], hi[p])
    /* A cold start, after a pair has waited for every interval to grow too wide. */
    :: pledge[r] == r && line[r] == COLD && pledge[p] == r && r != wrong ->
        if
#ifndef NO_WAIT
        :: waited < TOP -> pass_time(); waited++
        :: waited == TOP ->
#else
        :: true ->
#endif
#ifdef NO_CEILING
            late = 0;
#else
            late = ceiling[r] | ceiling[p];
#endif
            assert(late >= said);
            assert(too_wide(held_lo, held_hi));
            /* The new line is far above the old, and a new era: the range is counted from it. */
            truth = 1; line[r] = 1; waited = 0;
            for (i : 0 .. N * N - 1) { backed[i] = false; from_lo[i] = 0; from_hi[i] = 0 };
            i = 0;
            knows[r] = true; lo[r] = 1; hi[r] = 1;
            knows[p] = true; lo[p] = 1; hi[p] = 1;
            knows[q] = false; lo[q] = 0; hi[q] = 0;
            wrong = NOBODY
        fi
    fi
}

inline jump(r) {
    wrong = r; lo[r] = FAR; hi[r] = FAR;
    if :: pledge[r] == r && line[r] != COLD -> line[r] = FAR :: else fi;
    for (i : 0 .. N - 1) {
        if :: backed[at(r, i)] -> from_lo[at(r, i)] = FAR; from_hi[at(r, i)] = FAR :: else fi
    };
    i = 0
}

inline check() {
    assert(right(0) && right(1) && right(2));
    assert(held_lo <= truth && truth <= held_hi);
    assert(paired(0) + paired(1) + paired(2) <= 1)
}

active proctype world() {
    do
    :: atomic {
        if
        :: pass_time()
        :: late = 1
        :: act(0, 1, 2) :: act(0, 2, 1)
        :: act(1, 0, 2) :: act(1, 2, 0)
        :: act(2, 0, 1) :: act(2, 1, 0)
        :: wrong == NOBODY && knows[0] -> jump(0)
        /* A reboot, or the loss of the file. */
        :: !forgot ->
            forgot = true; ceiling[1] = 0;
            promise(1, NOBODY); has_joined[1] = false; knows[1] = false; lo[1] = 0; hi[1] = 0
        /* The copy is in a new boot, and cannot hear both others. */
#ifdef COPY_NEED_NOT_JOIN
        :: !cloned -> cloned = true; copy_backs_2 = true
#endif
        fi;
        check()
    }
    od
}

#else
/*
 * An opinion counts as a second machine's only if it is current, narrow, and that machine's own.
 *
 * A time is RIGHT, or OFF by a jump, which is always the same so that wrong machines agree. A WIDE
 * one holds both. Reference 0 keeps the last answer of each of the others, and of the masters, for
 * any length of time. The other two are put right in one step. One machine is wrong at a time.
 *
 * What must hold: no time is OFF but the wrong machine's, and no ceiling is raised to such a time.
 */
#define NONE 0
#define RIGHT 1
#define OFF 2
#define WIDE 3
#define MASTERS 0  /* Their place among the answers. */

byte time[N] = RIGHT;
byte wrong = NOBODY;
byte said[N];
/* In a doubt: the time that was said, who said it, and who has said it again since. */
byte doubt;
bool witness[N], again[N];
/* Whether it has been put right since its last answer, which its next one tells. */
bool corrected[N];
/* Whether some clock may still serve the line. The ceilings tell. */
bool served = true;
/* Reference 1 has made a cold start, and nobody has its line yet. */
bool offered;
byte i;

#define narrow(t) ((t) == RIGHT || (t) == OFF)
#define count(a) (a[0] + a[1] + a[2])
#define votes(t) ((said[0] == (t)) + (said[1] == (t)) + (said[2] == (t)))

inline end_doubt() {
    doubt = NONE;
    for (i : 0 .. N - 1) { witness[i] = false; again[i] = false };
    i = 0
}

inline ask_masters_anew() {
#ifndef MASTERS_WORD_IS_KEPT
    said[MASTERS] = NONE
#else
    again[MASTERS] = witness[MASTERS]
#endif
}

inline take(t) {
    time[0] = t;
    if :: wrong == 0 && t == RIGHT -> wrong = NOBODY :: else fi;
#ifndef ANSWERS_OUTLIVE_OUR_FAULT
    said[1] = NONE; said[2] = NONE;
#endif
    end_doubt()
}

/* A slow path, or a jump of our counter while the question is out, makes any answer wide. */
inline hear(p) {
    if :: said[p] = time[p] :: time[p] != NONE -> said[p] = WIDE fi;
#ifndef CORRECTION_GOES_UNTOLD
    witness[p] = witness[p] && !corrected[p];
#endif
    corrected[p] = false;
    again[p] = witness[p] && said[p] == doubt;
#ifdef WIDE_RAISES_CEILING
    assert(!(time[0] == OFF && said[p] == WIDE));
#endif
    assert(!(time[0] == OFF && said[p] == OFF))
}

inline jump(r) {
    wrong = r; time[r] = OFF;
    /* What it has heard is aged by the same counter. */
    for (i : 0 .. N - 1) {
        if
        :: r == 0 && said[i] == RIGHT -> said[i] = OFF
        :: r == 0 && said[i] == OFF -> said[i] = NONE
        :: else
        fi
    };
    i = 0;
    if :: r == 0 -> end_doubt() :: else fi
}

inline other(p) {
    if
    :: hear(p)
    :: said[p] = NONE; again[p] = false
    :: wrong == NOBODY && time[p] == RIGHT -> jump(p)
    :: wrong == p && !offered -> wrong = NOBODY; time[p] = RIGHT; corrected[p] = true
    fi
}

inline open_doubt(t) {
    votes(t) >= 2 && doubt == NONE && time[0] != t;
    doubt = t;
    for (i : 0 .. N - 1) { witness[i] = said[i] == t };
    i = 0;
#ifdef OLD_ANSWER_VOTES
    take(t)
#else
    ask_masters_anew()
#endif
}

active proctype world() {
    do
    :: atomic {
        if
        :: other(1) :: other(2)
        :: !offered -> said[MASTERS] = RIGHT; again[MASTERS] = witness[MASTERS] && doubt == RIGHT
        :: wrong == NOBODY && time[0] == RIGHT -> jump(0)
        /* It has been down for long, or lost its time. */
        :: wrong != 0 && !offered -> said[MASTERS] = NONE; end_doubt(); if :: time[0] = WIDE :: time[0] = NONE fi
        :: open_doubt(RIGHT) :: open_doubt(OFF)
        :: doubt != NONE && count(again) >= 2 -> take(doubt)
        :: end_doubt()
        /* All stop for longer than any holdover, but for the line of the active one. */
        :: wrong == NOBODY && !offered ->
            served = false; time[0] = WIDE; time[2] = WIDE;
            said[0] = NONE; said[1] = NONE; said[2] = NONE; end_doubt()
        /* A wide standby follows reference 1. If nobody is served, its line is the right one. */
#ifdef WIDE_SAMPLE_MEANS_UNSERVED
        :: time[0] == WIDE && narrow(time[1]) && served && said[2] == WIDE -> take(time[1])
#endif
        :: time[0] == WIDE && narrow(time[1]) && !served ->
            served = true; wrong = NOBODY; time[1] = RIGHT; time[2] = RIGHT;
            said[0] = NONE; said[1] = NONE; said[2] = NONE; take(RIGHT)
        :: time[2] == WIDE && time[0] == RIGHT -> served = true; time[2] = RIGHT
        /* A cold start. The time that it began at rests on no counter, so a backer can check the line. */
        :: wrong == NOBODY ->
            offered = true; time[0] = NONE; time[1] = RIGHT; time[2] = NONE;
            said[0] = NONE; said[1] = NONE; said[2] = NONE; end_doubt()
#ifdef COPY_IS_UNCHECKED
        :: offered ->
#else
        :: offered && time[1] == RIGHT ->
#endif
            offered = false; served = true; time[2] = time[1]; take(time[1])
        fi;
        assert((time[0] != OFF || wrong == 0) && (time[1] != OFF || wrong == 1) && (time[2] != OFF || wrong == 2))
    }
    od
}
#endif
