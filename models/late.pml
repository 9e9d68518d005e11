/*
 * Order while a step is on its way from one region to the others, for any time: see clock/src/master/absorbing.rs.
 *
 * All sources take the same steps in turn. Region 0 is the first to get each, and sees it. Another region may be blind
 * by BLIND: it then misses a step up to that, or copies region 0's offset if its source fits that within so much.
 * What must hold: the covers of any two regions overlap. Lags that cannot be ruled out are cleared all the same while
 * they lie within EXCUSED of each other, and every cover then holds them. That happens for one set of steps only,
 * since a SERIES of such is like a smear.
 *
 * One master stands for each region, and its reports are fresh. With DEAF, a region need not hear of a step as it
 * takes it unawares. Left out: drift, which `cover.pml` has, and how blind a flight of steps leaves
 * a master, which `stairs.pml` has.
 */
#ifndef N
#define N 3
#endif
#ifndef STEPS
#define STEPS 3
#endif
#define BLIND 2
#ifndef EXCUSED
#define EXCUSED 3
#endif
#define NOBODY 255
/* Region 0's cover holds a step up to this. */
#define HELD (STEPS * BLIND)

#define each(r) for (r : 0 .. N - 1)
#define abs(a) ((a) < 0 -> -(a) : (a))
#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))
#define source(r) line[taken[r]]
/* How far the source of r is ahead of one that has taken only `k` steps, by what r has booked. */
#define lag(r, k) lags[(r) * STEPS + (k)]
#ifdef FORGETS_AN_UNDONE_STEP
#define is_forgotten(lag) ((lag) == 0)
#else
#define is_forgotten(lag) false
#endif
/* Another region's offset may be of excused steps, which it has booked only now. */
#ifdef TAKES_OLD_STEPS_FOR_NEW
#define may_book_late 0
#else
#define may_book_late excused[me]
#endif
/* A far sample holds the time of region q. The narrowest allows for the fewest offsets. */
#define fits_the_sample(r, it) (source(r) + (it) == source(q) + offset[q])
#define radius(a, b) (blind[a] + blind[b])
#define is_alike(a, b) (abs(offset[a] - offset[b]) <= radius(a, b))

/* The sources' error after each step. */
short line[STEPS + 1];
short offset[N], least[N], most[N], lags[N * STEPS];
byte taken[N], blind[N], pending[N], me;
short by, excused[N];
/* Who was the first to excuse lags, and how many steps it had taken. */
byte excuser = NOBODY, excused_up_to;
hidden short r, k, q, ok, wish, first, below, above;

inline allow(r, it) {
    wish = it;
    if
    :: blind[r] > 0 && abs(wish - offset[r]) <= blind[r] + excused[q] && fits_the_sample(r, wish) -> least[r] = min(least[r], wish); most[r] = max(most[r], wish)
    :: else
    fi
}

inline allow_for_lags(r) {
#ifndef ALLOWS_FOR_NONE
    each (q) {
        for (k : 0 .. pending[q] - 1) {
            if :: q != r -> allow(r, offset[q]); allow(r, offset[q] + lag(q, k)) :: else fi
        }
    }
#endif
    skip
}

inline book(r) {
    for (k : 0 .. pending[r] - 1) { lag(r, k) = lag(r, k) + by }
    lag(r, pending[r]) = by; pending[r]++;
    offset[r] = offset[r] - by;
    if
    :: abs(by) <= HELD -> least[r] = min(least[r], least[r] - by); most[r] = max(most[r], most[r] - by)
    :: else -> least[r] = least[r] - by; most[r] = most[r] - by
    fi
}

/* Whether all regions have cleared their lags, and have like offsets. */
inline are_settled() {
    ok = 1;
    each (r) { ok = ok && pending[r] == 0 && is_alike(me, r) }
}

active proctype regions() {
    do
    :: atomic {
        select (me : 0 .. N - 1);
        if
        :: me == 0 && taken[0] < STEPS ->
            if :: by = 2 :: by = -1 :: by = -2 :: by = 9 fi;
            d_step { line[taken[0] + 1] = source(0) + by; taken[0]++; book(0) }
        :: taken[me] < taken[0] ->
            by = line[taken[me] + 1] - source(me); taken[me]++;
            if
            :: d_step { book(me) }
            :: abs(by) <= BLIND -> blind[me] = blind[me] + BLIND
            fi
        :: me != 0 -> blind[me] = max(blind[me], BLIND)
        :: me != 0 && abs(source(me) - source(0)) <= BLIND -> d_step { /* It copies the offset, and the doubts. */
            offset[me] = offset[0]; least[me] = least[0]; most[me] = most[0]; blind[me] = BLIND;
            allow_for_lags(me)
        }
        :: d_step { /* It clears its lags. */
            ok = 1; first = pending[me]; below = 0; above = 0;
            each (r) { ok = ok && is_alike(me, r) }
            for (k : 0 .. pending[me] - 1) {
                wish = false;
#ifndef TRUSTS_THE_BLIND
                each (r) { wish = wish || r != me && abs(offset[r] - offset[me] - lag(me, k)) <= radius(me, r) + may_book_late }
#endif
                if :: wish && !is_forgotten(lag(me, k)) -> first = min(first, k) :: else fi;
#ifndef FORGETS_STEPS_TO_COME
                wish = k >= first; /* A source that lacks one step will yet take the later ones. */
#endif
                if :: wish && k >= first -> below = min(below, lag(me, k)); above = max(above, lag(me, k)) :: else fi
            }
#ifndef SERIES
            ok = ok && (above == below || excuser == NOBODY || me != 0 && taken[me] <= excused_up_to);
#endif
            if
            :: ok && pending[me] > 0 && above - below <= EXCUSED ->
                if :: above > below && excuser == NOBODY -> excuser = me; excused_up_to = taken[me] :: else fi;
                excused[me] = max(excused[me], above - below); pending[me] = 0;
                for (k : 0 .. STEPS - 1) { lag(me, k) = 0 }
            :: else
            fi;
            skip
        }
        :: d_step { /* It forgets that it was blind, but not how far the offsets are apart. */
            are_settled();
            wish = 0;
#ifndef FORGETS_THE_DIFFERENCE
            each (r) { wish = max(wish, abs(offset[r] - offset[me])) }
#endif
#ifdef FORGETS_BLINDNESS
            ok = 1;
#endif
            if :: ok -> blind[me] = min(blind[me], wish) :: else fi
        }
        :: d_step { /* They give their offsets back. */
            are_settled();
            each (r) { if :: ok -> offset[r] = 0; least[r] = 0; most[r] = 0 :: else fi }
            skip
        }
        fi;
        d_step {
#ifndef DEAF
            each (r) { allow_for_lags(r) }
#endif
            wish = 0;
            each (r) { wish = max(wish, excused[r]) }
            each (r) {
                each (q) {
#ifdef HOLDS_ALONE
                    wish = max(excused[r], excused[q]);
#endif
                    assert(source(r) + least[r] <= source(q) + most[q] + wish)
                }
            }
            me = 0; by = 0
        }
    }
    od
}
