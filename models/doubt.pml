/*
 * When leased reads and `Now` may go by their region's clock alone. It is `crates/clock/src/master/doubt.rs`.
 *
 * Every region's sources take the same steps in the same order, any time late. A region sees a step and books it, or misses
 * it, but the first region to get a step sees it. Offsets shrink at will, and a region may copy another's when it sets its clock.
 * With UNLIKE a region may see a step with the other sign instead. With ADDED the last region runs only from some moment on.
 * Reports are old by any amount, except that news of a step arrives while the covers still hold it.
 *
 * What must hold: while no region is in doubt, all keep the same time.
 */
#ifndef R
#define R 2
#endif
#ifndef STEPS
#define STEPS 3
#endif
#define UNKNOWN 3
/* Where steps are alike the signs change nothing, and would only multiply the states. */
#ifdef UNLIKE
#define SIGNED 1
#else
#define SIGNED 0
#endif
#define abs(it) ((it) < 0 -> -(it) : (it))
#define each(r) for (r : 0 .. running - 1)

short step[STEPS];
byte drawn, taken[R];
short source[R], offset[R];
/* The sum of the sizes of the steps that it has seen, and the size of the last if another region may lack that. */
byte travel[R], awaited[R];
/* The same with signs. */
short sum[R], said_sum[R], by;
/* How many regions run. */
#ifdef ADDED
byte running = R - 1;
#else
byte running = R;
#endif
/* The largest step that it has missed since no region last awaited one. */
byte missed[R];
/* Its last report that the others have. */
byte said_travel[R];
bool said_awaits[R];
byte me, r, most;
bool all;

active proctype world() {
    do
    :: atomic {
        select (me : 0 .. R - 1);
        if
        /* It is added, and takes the offset of region 0. Its sources have had any of the steps, but none first. */
        :: me == running ->
            running++; offset[me] = offset[0]; travel[me] = travel[0]; sum[me] = sum[0]; missed[me] = UNKNOWN;
            select (r : 0 .. taken[0]);
            do :: taken[me] < r -> source[me] = source[me] + step[taken[me]]; taken[me]++ :: else -> break od;
#ifndef BEGINS_WITHOUT_DOUBT
            awaited[me] = travel[0] > 0;
#endif
            said_travel[me] = travel[me]; said_sum[me] = sum[me]; said_awaits[me] = awaited[me] > 0
        :: me < running -> if
        :: taken[me] < STEPS ->
            if
            :: taken[me] == drawn -> if :: step[drawn] = 1 :: step[drawn] = -1 :: step[drawn] = 3 fi; drawn++; all = true
#ifdef UNLIKE
            :: else -> all = true
#else
            :: else -> if :: all = true :: all = false fi
#endif
            fi;
            by = step[taken[me]];
#ifdef UNLIKE
            if :: by = -by :: skip fi;
#endif
            source[me] = source[me] + by;
            if
            :: all ->
                offset[me] = offset[me] - by; awaited[me] = abs(by); sum[me] = sum[me] + SIGNED * by;
#ifdef ADDS_WITH_SIGNS
                travel[me] = travel[me] + by;
#else
                travel[me] = travel[me] + awaited[me];
#endif
                said_travel[me] = travel[me]; said_sum[me] = sum[me]; said_awaits[me] = true
            :: else -> missed[me] = (abs(by) > missed[me] -> abs(by) : missed[me])
            fi;
            taken[me]++
        :: said_travel[me] = travel[me]; said_sum[me] = sum[me]; said_awaits[me] = awaited[me] > 0
        :: offset[me] != 0 -> offset[me] = offset[me] + (offset[me] < 0 -> 1 : -1)
        :: offset[me] = offset[(me + 1) % running]
        :: awaited[me] > 0 ->
            all = true;
            each (r) {
#ifdef TRUSTS_LIKE_OFFSETS
                all = all && offset[r] == offset[me]
#elif defined(TRUSTS_THE_BLIND)
                all = all && (r == me || 2 * abs(said_travel[r] - travel[me]) < awaited[me])
#else
                all = all && (r == me || 2 * abs(said_travel[r] - travel[me]) < awaited[me]) && missed[r] < awaited[me]
#endif
#if defined(UNLIKE) && !defined(IGNORES_SIGNS)
                ; all = all && said_sum[r] == sum[me]
#endif
            }
            awaited[me] = (all -> 0 : awaited[me])
        /* It forgets the steps that it has missed, by counting on from where the others do. */
        :: awaited[me] == 0 ->
            all = true;
            each (r) {
                all = all && !said_awaits[r];
#ifdef COUNTS_ON_FROM_ANY
                most = (said_travel[r] > most -> said_travel[r] : most)
#else
                most = (!said_awaits[r] && said_travel[r] > most -> said_travel[r] : most)
#endif
            }
            travel[me] = (most > travel[me] -> most : travel[me]); missed[me] = (all -> 0 : missed[me])
        :: skip
        fi
        :: me > running
        fi;
        all = true;
        each (r) {
#ifdef IGNORES_OFFSETS
            all = all && awaited[r] == 0
#else
            all = all && awaited[r] == 0 && offset[r] == offset[0]
#endif
        }
        each (r) { assert(!all || source[r] + offset[r] == source[0] + offset[0]) }
        me = 0; r = 0; most = 0; by = 0; all = false
    }
    od
}
