/*
 * Order between regions under a series of like steps: see clock/src/master/series.rs.
 *
 * A unit is one step. Region 0 sees and books each, and the others take them in turn, any time later. A region that is
 * blind may take a step unawares. What must hold: the covers of any two regions overlap, and while the regions hear each
 * other no cover grows with the number of steps. Every margin holds one step. So one that could hide is forgiven once,
 * and FORGIVES_AGAIN shows that a second time misorders.
 *
 * One master stands for each region. With CUT, they may stop hearing each other. Left out: the errors of measuring,
 * and steps of several sizes, which `late.pml` has.
 */
#ifndef N
#define N 3
#endif
#define STEPS 9
/* How far region 0's cover reaches for steps that others may have missed, and the longest way between regions. */
#define UNSEEN 2
#define FAR 2

#define each(r) for (r : 0 .. N - 1)
#define far(r) for (r : 1 .. N - 1)
#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))
#define time(r) (taken[r] + offset[r])

short taken[N], offset[N], below[N], above, owed, unheard;
bool is_blind[N], is_cut, has_forgiven;
byte me, way;
hidden short r, q, booked, excused, reach;

active proctype regions() {
    far (me) { if :: is_blind[me] = true :: skip fi }
    do
    :: atomic {
        select (me : 1 .. N - 1);
        if
        :: taken[0] < STEPS -> taken[0]++; offset[0]--; owed++; above = max(above, min(above + 1, UNSEEN)); unheard = unheard + is_blind[1]
        :: taken[me] < taken[0] -> taken[me]++; if :: offset[me]-- :: is_blind[me] fi
        :: !is_cut && owed > 0 -> d_step {
            booked = true; excused = true;
            far (r) {
                booked = booked && offset[r] == offset[0];
#ifdef OWES_NOTHING
                excused = owed == 1 && (!has_forgiven || !is_blind[1] && !is_blind[N - 1])
#elif defined(FORGIVES_AGAIN)
                excused = excused && (offset[r] == offset[0] || is_blind[r] && owed == 1)
#else
                excused = excused && (offset[r] == offset[0] || is_blind[r] && owed == 1 && !has_forgiven)
#endif
            }
            if :: booked -> owed = 0 :: !booked && excused -> owed = 0; has_forgiven = true :: else fi
        }
        :: !is_cut && owed == 0 -> d_step { each (r) { offset[r] = 0; below[r] = 0 }; above = 0 }
#ifdef CUT
        :: is_cut = !is_cut
#endif
        fi;
        /* A far sample holds the other's time, and may reach that much beyond it. */
        if :: way = FAR :: way = 0 fi;
        d_step {
            far (r) {
                if
                :: !is_cut && is_blind[r] && owed > 0 ->
#ifdef MISSES_ONE_STEP
                    reach = 1;
#else
                    reach = time(r) - time(0) + way;
#endif
                    below[r] = max(below[r], min(reach, offset[r] - offset[0]));
#ifndef NEVER_BOOKS_FROM_AFAR
                    offset[r] = offset[r] - max(0, min(time(r) - time(0) - FAR, offset[r] - offset[0]))
#endif
                :: else
                fi
            }
#ifndef FORGETS_THE_UNHEARD
            above = max(above, is_cut * unheard);
#endif
#ifdef COUNTS_FROM_THE_CUT
            unheard = is_cut * unheard;
#else
            unheard = (is_cut -> unheard : min(unheard, (owed > 0) * (offset[1] - offset[0])));
#endif
            each (r) {
                each (q) { assert(time(r) - below[r] <= time(q) + (q == 0 -> above : 0) + 1) }
#ifndef CUT
                assert(below[r] <= 2 * FAR + 1)
#endif
            }
            me = 0; way = 0
        }
    }
    od
}
