/*
 * How masters come to one time, with no memory of steps. It is a design that is not built: see journal/time-without-history.md.
 *
 * Any state that faults can leave is a start: each master has a ceiling, and may have a clock that ran on, at any time up to that.
 * One master may say anything but a low ceiling, differently to each. From then on all hear each other, in rounds. A master
 * takes the time that more than LIARS witnesses share, if no other time has as many. Otherwise, or after a round without a
 * quorum, it proposes the highest ceiling, which all are told alike. It takes over only doubts that more than LIARS share.
 *
 * What must hold: after ROUNDS rounds a quorum of honest masters has one time, which is above all that was told. No honest
 * master has a doubt that only the liar had.
 *
 * Left out: the silence before a clock is set, and old disks, which `restart.pml` has. Ceilings that a liar tells unequally.
 */
#ifndef N
#define N 4
#endif
#define LIARS 1
#define HONEST (N - LIARS)
#define QUORUM ((N + LIARS) / 2 + 1)
#define END 3
#define ROUNDS 2
#define raise(a, b) a = ((a) > (b) -> (a) : (b))
#define each(m) for (m : 0 .. HONEST - 1)

/* A clock of zero is lost. */
byte clock[HONEST], ceiling[HONEST], proposal[HONEST];
bool doubts[HONEST];
byte told, floor, round, me, lie, choice;
bool is_agreed, was_doubted, lies_of_doubt;
byte m, time, count, shared;

active proctype masters() {
    atomic {
        each (me) {
            select (lie : 1 .. END); ceiling[me] = lie; raise(floor, lie);
            if :: clock[me] = ceiling[me] :: skip fi;
            if :: doubts[me] = true; was_doubted = true :: skip fi
        }
        /* A quorum has told it, so all its honest masters have it below their ceilings. */
        select (told : 1 .. END);
        d_step { count = LIARS; each (m) { count = count + (ceiling[m] >= told) } }
        if :: count < QUORUM -> told = 0 :: else fi;
        select (lie : 0 .. END); raise(floor, lie)
    }
    for (round : 1 .. ROUNDS) {
        each (me) {
            atomic {
                select (lie : 0 .. END);
                if :: lies_of_doubt = true :: lies_of_doubt = false fi;
                d_step {
                    shared = 0; choice = 0;
                    for (time : 1 .. END) {
                        count = (lie == time);
                        each (m) { count = count + (clock[m] == time) }
                        if :: count > LIARS && time >= ceiling[me] -> shared++; choice = time :: else fi
                    }
#if defined(NEVER_GIVES_UP)
                    proposal[me] = (shared == 1 -> choice : floor);
#elif defined(NO_CEILING)
                    proposal[me] = (shared == 1 && round == 1 -> choice : 1);
#else
                    proposal[me] = (shared == 1 && round == 1 -> choice : floor);
#endif
                    count = lies_of_doubt;
                    each (m) { count = count + doubts[m] }
#ifdef WORST_DOUBT
                    doubts[me] = count > 0;
#else
                    doubts[me] = doubts[me] || count > LIARS;
#endif
                    assert(was_doubted || !doubts[me]);
                    lie = 0; choice = 0; lies_of_doubt = false
                }
            }
        }
        skip;
        /* A time is served if a quorum proposes it. The liar may help any, but progress must not need it. */
        d_step {
            each (me) {
                count = 0;
                each (m) { count = count + (proposal[m] == proposal[me]) }
                assert(count + LIARS < QUORUM || proposal[me] >= told);
                is_agreed = is_agreed || count >= QUORUM
            }
        }
        if :: is_agreed -> break :: else fi
    }
    assert(is_agreed)
}
