/*
 * Order between nodes whose quorums share no honest master: see clock/src/master/source.rs and `cover` in clock/src/client/mod.rs.
 * They are in two regions, or liars fill both quorums. What must hold: no node's `latest` is below another's `earliest`.
 *
 * So one honest master bounds each node. Their sources take the same steps, up to APART ticks apart. A master may
 * see a step and book it, a little off, or miss it and slew after it. Its counter drifts by up to 1 a tick.
 * A node keeps nothing across a restart, and may go by any one answer, new or of any age. For one that is over a tick old
 * it adds a doubt. The model keeps the worst.
 *
 * Times are distances from a perfect clock. A tick is 2.5 s, and a unit 0.5 ms. Master 1's are negated, so that
 * both keep upper ends only. With MIXED, node 0 has a strong quorum. It then leaves a margin of the cover
 * out, which is all of that under honest sources, and the other node adds that margin to its own.
 *
 * Left out: the giving back of offsets, and masters that restart or lose their sources.
 */
#define APART 2
#define SLEW 2
#define STEP 12
#define STEPS 2
#ifndef LEADS
#define LEADS 0
#endif

#ifdef FORGETS_EARLY
#define KEPT 1
#else
#define KEPT (APART + 1)
#endif
/* What is left of a node's ageing when its own counter is as slow as it may be. */
#define AGING (SLEW + 1)
#ifdef NO_DOUBT
#define DOUBT 0
#else
#define DOUBT (2 * STEP)
#endif
#define MARGIN 6

#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))

/* Its source plus its offset, its source plus the highest offset that the other may have, and its clock. */
short aim[2], across[2], clock[2];
short recent[2 * KEPT];
/* The upper end by the newest answer, and the lowest by any older one. */
short held[2] = 99, deaf[2] = 99;
/* The steps on their way to the second source, newest first. */
short late[APART], step[2], error[2];
byte steps;
bool is_seen[2], is_fast[2];
hidden short i, drift, end;

inline choose(n) {
    if :: is_fast[n] = true :: skip fi;
    if
    :: step[n] != 0 -> is_seen[n] = true; if :: error[n] = -1 :: error[n] = 1 fi
    :: skip
    fi
}

inline tick(n) {
    drift = (is_fast[n] -> 1 : -1);
    clock[n] = clock[n] + drift + max(-SLEW, min(SLEW, aim[n] - clock[n] - drift));
    aim[n] = aim[n] + (is_seen[n] -> error[n] : step[n]);
#ifdef TRUSTS_ITS_OFFSET
    across[n] = aim[n];
#else
    across[n] = across[n] + (is_seen[n] -> max(step[n], error[n] + 1) : step[n]);
#endif
    for (i : 1 .. KEPT - 1) { recent[n * KEPT + KEPT - i] = recent[n * KEPT + KEPT - i - 1] + drift + 1 };
#ifdef KEEPS_ONLY_ITS_OWN_LINE
    recent[n * KEPT] = aim[n];
#else
    recent[n * KEPT] = across[n];
#endif

    end = recent[n * KEPT];
    for (i : 1 .. KEPT - 1) { end = max(end, recent[n * KEPT + i]) };
#if defined(MIXED) && defined(STRONG_HAS_NO_PAST)
    end = (n == 0 -> across[n] : end + MARGIN);
#elif defined(MIXED) && defined(NO_MARGIN)
    end = (n == 0 -> end - MARGIN : end);
#elif defined(MIXED)
    end = (n == 0 -> end - MARGIN : end + MARGIN);
#endif
    end = max(end, max(across[n], clock[n]));
    deaf[n] = min(deaf[n], held[n] + DOUBT) + AGING; held[n] = end;
    is_fast[n] = false; is_seen[n] = false; error[n] = 0; step[n] = 0
}

active proctype world() {
    do
    :: atomic {
        step[1 - LEADS] = -late[APART - 1]; late[1] = late[0];
        if
        :: steps < STEPS -> steps++; if :: late[0] = STEP :: late[0] = -STEP fi
        :: late[0] = 0
        fi;
        step[LEADS] = late[0];
        choose(0); choose(1);
        d_step { tick(0); tick(1); assert(min(held[0], deaf[0]) >= -min(held[1], deaf[1])) }
    }
    od
}
