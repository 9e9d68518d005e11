/*
 * How masters that have stopped serving choose a time again: see clock/src/master/setting.rs.
 *
 * A quorum whose clocks agree tells the time, and each of them saves a ceiling. Any master may lose its
 * clock, and one may then start on its first disk. A quorum may follow a clock that has run on, or
 * a larger one may restart the time at whatever the sources say, if that is above their ceilings.
 * Those that take no time *second* the restart. With TRUSTED no disk is old, only empty, and any quorum that has
 * served may restart the time. So it takes such a quorum to follow a clock too, and those who do learn of each restart.
 * What must hold: no time is told that is below an earlier one.
 *
 * Left out: drift, liars, regions, and the silence before a clock is set. The simulator's
 * `timekeeping` has those, with the shipped code.
 */

#ifndef N
#define N 3
#endif
#ifndef OLD_DISKS
#define OLD_DISKS 1
#endif
#ifndef END
#define END 5
#endif
#define QUORUM (N / 2 + 1)
#if defined(SMALL_QUORUM) || defined(TRUSTED)
#define RESTART QUORUM
#else
#define RESTART (N + 2 - QUORUM)
#endif
#define has(m) (set & (1 << (m)))
#define each(m) for (m : 0 .. N - 1)
#define raise(a, b) a = ((a) > (b) -> (a) : (b))

/* A clock of zero is lost. A witness's has been kept by a quorum. */
byte clock[N] = 1, ceiling[N], restarted[N], said;
bool is_witness[N];
hidden byte m, count, lowest, highest, floor, promised, served, leads, kept;
byte set, time, takers;

/* All that the steps need to know of the masters in `set`. The witness is the one whose clock is `time`. */
inline survey() {
    count = 0; lowest = 255; highest = 0; floor = 0; promised = 0; served = 0; leads = 0; kept = 0;
    each (m) {
        if
        :: has(m) ->
            count++; kept = kept + (ceiling[m] > 0);
            lowest = (clock[m] < lowest -> clock[m] : lowest);
            raise(highest, clock[m]); raise(floor, ceiling[m]); raise(promised, restarted[m]);
            if
            :: is_witness[m] && clock[m] == time -> leads = 1; raise(served, ceiling[m])
            :: else
            fi
        :: else
        fi
    }
}

inline keep() {
#ifndef FORGETS_RESTARTS
    if :: clock[m] != time -> raise(restarted[m], promised) :: else fi;
#endif
    clock[m] = time; is_witness[m] = true; raise(ceiling[m], time)
}
inline promise() { raise(restarted[m], floor + 1); clock[m] = 0; is_witness[m] = false }
inline take() { clock[m] = time; is_witness[m] = false; raise(ceiling[m], time) }
inline lose() { clock[m] = 0; is_witness[m] = false }
inline forget() { if :: m < OLD_DISKS -> ceiling[m] = 0; restarted[m] = 0 :: else fi; lose() }

active proctype masters() {
    do
    :: atomic {
        select (set : 1 .. (1 << N) - 1);
        select (time : 1 .. END);
        if
        :: d_step { /* They tell the time, or follow a witness and then do. */
            survey();
#ifdef FOLLOWS_ANY_WITNESS
            promised = 0;
#elif defined(TRUSTED) && !defined(EMPTY_DISKS_FOLLOW)
            leads = leads && kept >= QUORUM;
#endif
            if
            :: count >= QUORUM && (lowest == time && highest == time || leads && served >= promised && time >= floor) ->
                assert(time >= said);
                said = time;
                each (m) { if :: has(m) -> keep() :: else fi }
            :: else
            fi;
            skip
        }
        :: if :: takers = (1 << QUORUM) - 1 :: takers = (1 << N) - (1 << (N - QUORUM)) fi;
        d_step { /* They agree to restart, and those among the first or the last quorum take the time. */
            survey();
#ifdef NO_FLOOR
            floor = 0;
#elif defined(SECONDS_BELOW_ITS_FLOOR)
            floor = 0;
            each (m) { if :: has(m) && (takers & (1 << m)) -> raise(floor, ceiling[m]) :: else fi }
#elif defined(TRUSTED) && !defined(TRUSTS_AN_EMPTY_DISK)
            count = kept;
#endif
            if
            :: count >= RESTART && time > floor ->
                each (m) {
                    if
                    :: has(m) -> promise(); if :: takers & (1 << m) -> take() :: else fi
                    :: else
                    fi
                }
            :: else
            fi;
            skip
        }
        :: d_step { each (m) { if :: has(m) -> lose() :: else fi }; skip }
        :: d_step { each (m) { if :: has(m) -> forget() :: else fi }; skip }
        :: d_step { /* Time passes. */
            highest = 0;
            each (m) { raise(highest, clock[m]) }
            each (m) { if :: clock[m] > 0 && highest < END -> clock[m]++ :: else fi }
            skip
        }
        fi;
        set = 0; time = 0; takers = 0
    }
    od
}
