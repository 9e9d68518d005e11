/*
 * The order of transfers while machines are frozen with their clocks.
 *
 * A frozen machine loses time, and wakes without knowing it. One transfer is confirmed: two machines
 * have read a time above its timestamp. Then a client sends another to any front. That must be stamped
 * above the first if at most FROZEN machines are behind, and for any number if the client is the same.
 *
 * A master's check counts as one more clock that is right, as long as it was asked for after the request
 * arrived. Left out: widths, clocks that are ahead, and the gate itself, which gate.pml has.
 */

#ifndef MACHINES
#define MACHINES 4
#endif
#ifndef FROZEN
#define FROZEN 2
#endif
#define END 4
#define max(a, b) ((a) > (b) -> (a) : (b))

#if defined(TWO_CLOCKS) || MACHINES < 4
#define needs_third false
#elif defined(ONLY_WHEN_ALONE)
#define needs_third is_alone
#else
#define needs_third true
#endif

byte now = 1, clock[MACHINES] = 1, frozen;
/* The first transfer's timestamp, once it is confirmed. */
byte confirmed;
byte front, witness, stamp, a, b;
/* How far the front's counter has run since the second transfer arrived. */
byte waited;
bool has_arrived, is_checked, is_alone;

#ifdef SEEN
#define seen confirmed
#elif defined(FALSE_SEEN)
#define seen (END + 1)
#else
#define seen 0
#endif

#ifdef SEEN_RAISES_THE_STAMP
#define may_start true
#define first_stamp max(clock[front], seen)
#elif defined(IGNORES_SEEN)
#define may_start true
#define first_stamp clock[front]
#else
#define may_start (clock[front] > seen)
#define first_stamp clock[front]
#endif

#ifdef KEEPS_THE_OLD_READING
#define corrected 0
#else
#define corrected (clock[front] - waited)
#endif

active proctype world() {
    select(front : 0 .. MACHINES - 1);
    do
    :: atomic {
        now < END ->
        now++;
        for (a : 0 .. MACHINES - 1) {
            if
            :: clock[a]++; waited = waited + (a == front && has_arrived)
            :: clock[a] + 1 < now
            :: clock[a] + 1 == now && frozen < FROZEN -> frozen++
            fi
        }
        a = 0
    }
    /* Its masters put a clock right. The machine still counts among those that were frozen. */
    :: atomic {
        select(a : 0 .. MACHINES - 1);
        clock[a] = now;
#ifdef OLD_CHECK_COUNTS
        is_checked = is_checked || a == front;
#else
        is_checked = is_checked || (a == front && has_arrived);
#endif
        a = 0
    }
    :: is_alone = !is_alone
    :: atomic {
        !confirmed ->
        select(a : 0 .. MACHINES - 1); select(b : 0 .. MACHINES - 1);
        confirmed = (a != b && clock[a] <= clock[b] -> clock[a] - 1 : 0);
        a = 0; b = 0
    }
    :: d_step { confirmed && !has_arrived && may_start -> has_arrived = true; stamp = first_stamp }
    :: atomic {
        has_arrived ->
        select(witness : 0 .. MACHINES - 1); select(b : 0 .. MACHINES - 1);
        if
        :: witness != front && !needs_third -> stamp = max(stamp, clock[witness]); break
        :: witness != front && b != front && b != witness ->
            stamp = max(stamp, max(clock[witness], clock[b])); break
        :: witness != front && is_checked ->
            stamp = max(stamp, max(clock[witness], corrected)); break
        :: else -> witness = 0; b = 0
        fi
    }
    od;
    /* P2 */
    assert(stamp > confirmed);
    /* What a caller says puts no time that has not come into a log. */
    assert(stamp <= now)
}
