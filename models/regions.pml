/*
 * Order between regions by what they measure of each other. It is a design that is not built: see journal/time-without-history.md.
 *
 * Each region has one clock, which never goes back. Clocks part at will, which stands for any step, smear or drift. A region
 * sees that and is then *in doubt*, unless UNSEEN. A far clock is read at some moment of the request, so any distances are
 * covered, and any region may be left unheard, as in a cut. Region 0 may leap far ahead while it has no lease.
 *
 * A *far* answer is stamped above the clocks of a quorum of regions and of all that may hold a lease, and leaves once as many
 * have passed it. Transfers are far. So are reads and `Now`, unless their region holds a lease: they are then *local*.
 * With PLAIN nobody gets a lease. With FLAG there are none either, and every answer is local unless its region is in doubt.
 *
 * What must hold: no answer is below a transfer that was confirmed or shown before it began, and no far answer is below any
 * answer. With ALL_ORDERED no local one is below another either. The wild time enters no other region's log.
 *
 * Left out: the masters within a region, and the timing of leases. A writer knows of every lease that has been asked for.
 */
#ifndef R
#define R 3
#endif
#ifndef END
#define END 2
#endif
#define WILD 9
#define raise(a, b) a = ((a) > (b) -> (a) : (b))
#define each(r) for (r : 0 .. R - 1)
#define has(r) (set >> (r) & 1)
#if defined(HOME)
#define is_quorum has(0)
#elif defined(ONE_REGION)
#define is_quorum (set != 0)
#else
#define is_quorum (2 * (has(0) + has(1) + has(2)) > R)
#endif

/* A region answers locally while its lease is HELD. The others wait for it unless that is NONE. */
mtype = { NONE, ASKED, HELD, ENDED };
mtype lease[R] = NONE;
/* While ASKED, what its clock must pass. While ENDED, the most that it has told. */
byte bound[R];
byte clock[R];
bool doubts[R];
/* The highest transfer that was confirmed or shown, the highest answer, and a transfer that nobody waited for. */
byte shown, told, unconfirmed;
/* The request under way. */
bool is_waiting, is_far;
byte stamp, shows;
byte me, set, r, lowest, highest;
bool has_holders;

/* Of the regions in `set`. */
inline survey() {
    lowest = WILD; highest = 0; has_holders = true;
    each (r) {
        if
        :: has(r) -> lowest = (clock[r] < lowest -> clock[r] : lowest); raise(highest, clock[r])
#if defined(FLAG)
        :: else -> has_holders = false
#elif defined(LEAVES_OUT_THE_SILENT)
        :: else
#else
        :: else -> has_holders = has_holders && lease[r] == NONE
#endif
        fi
    }
}

inline end_lease() {
    if :: lease[me] == HELD -> lease[me] = ENDED; bound[me] = clock[me] :: else fi
}

inline part() {
#ifndef UNSEEN
    doubts[me] = true;
#ifndef KEEPS_LEASE_IN_DOUBT
    end_lease();
#endif
#endif
    skip
}

#ifdef FLAG
#define is_local (!doubts[me])
#else
#define is_local (lease[me] == HELD)
#endif
#ifdef NO_BOUND
#define is_near true
#else
#define is_near (highest <= clock[me] + END)
#endif

active proctype world() {
    do
    :: atomic {
        select (me : 0 .. R - 1); select (set : 1 .. (1 << R) - 1);
        skip; d_step { survey(); skip }
        if
        /* Time passes everywhere, in one region alone, or in all others. */
        :: set == (1 << R) - 1 && highest < END -> each (r) { clock[r]++ }
        :: set == 1 << me && highest < END -> clock[me]++; part()
        :: set == (1 << R) - 1 - (1 << me) && highest < END -> each (r) { clock[r] = clock[r] + has(r) }; part()
        :: set == (1 << R) - 1 && lowest == highest -> doubts[me] = false
#if !defined(FLAG) && !defined(HOME)
        :: lease[0] == NONE -> clock[0] = WILD; doubts[0] = true
#endif

#if !defined(PLAIN) && !defined(FLAG)
        :: lease[me] == NONE && is_quorum && clock[me] < WILD -> lease[me] = ASKED; bound[me] = highest
#ifdef ANSWERS_AT_ONCE
        :: lease[me] == ASKED && !doubts[me] -> lease[me] = HELD; bound[me] = 0
#else
        :: lease[me] == ASKED && !doubts[me] && clock[me] >= bound[me] -> lease[me] = HELD; bound[me] = 0
#endif
        :: end_lease()
#ifdef FORGETS_ITS_TIME
        :: lease[me] == ENDED -> lease[me] = NONE; bound[me] = 0
#else
        :: lease[me] == ENDED && is_quorum && lowest >= bound[me] -> lease[me] = NONE; bound[me] = 0
#endif
#endif

        :: !is_waiting && has(me) && is_quorum && has_holders && is_near ->
#ifdef NO_UPPER_ENDS
            stamp = clock[me];
#else
            stamp = highest;
#endif
            assert(stamp >= told && (stamp < WILD || me == 0));
            if :: is_waiting = true; is_far = true :: stamp < WILD -> unconfirmed = stamp; stamp = 0 fi
        :: !is_waiting && is_local ->
            assert(clock[me] >= shown);
#ifdef ALL_ORDERED
            assert(clock[me] >= told);
#endif
            if
#ifdef FLAG
            :: raise(shown, clock[me]); raise(told, clock[me])
#elif defined(SHOWS_AT_ONCE)
            :: unconfirmed <= clock[me] -> raise(shown, unconfirmed)
#else
            :: unconfirmed <= clock[me] -> is_waiting = true; stamp = clock[me]; shows = unconfirmed
#endif
            :: raise(told, clock[me])
            fi
        :: is_waiting && is_quorum && has_holders && lowest >= (is_far -> stamp : shows) ->
            raise(shown, (is_far -> stamp : shows)); raise(told, stamp);
            is_waiting = false; is_far = false; stamp = 0; shows = 0
        :: is_waiting -> is_waiting = false; is_far = false; stamp = 0; shows = 0
        fi;
        me = 0; set = 0; r = 0; lowest = 0; highest = 0; has_holders = false
    }
    od
}
