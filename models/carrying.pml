/*
 * How a region that hears no quorum of regions stays in order. It is `crates/clock/src/master/carrying.rs`.
 *
 * A clock is its distance from true time, which changes by up to 1 a tick. No clock goes back, so order holds if no region
 * confirms a timestamp that is above another's least stamp at the same moment.
 *
 * Regions 0 and 1 are a quorum, and keep order with each other by `leases.pml`. Region 2 samples all three clocks, and then
 * carries the hull on for up to AGE_MAX ticks. Meanwhile 0 or 1 may set its clock: by another region's, with an error, or by
 * a witness that may lie. It has then *strayed*, until region 2 has sampled it again or its hull must be too old.
 */
#define AGE_MAX 2
#define UNBOUNDED 3
#define REACH 2
#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))

short clock[3], low, high, by;
byte strayed[3], left[3], age, r, from;

inline drift(r) {
    if :: clock[r] < REACH -> clock[r]++ :: clock[r] > -REACH -> clock[r]-- :: skip fi
}

inline stray(r, how_far) {
    strayed[r] = min(how_far, UNBOUNDED);
#ifdef FORGETS_EARLY
    left[r] = AGE_MAX
#else
    left[r] = AGE_MAX + 1
#endif
}

active proctype world() {
    do
    :: atomic {
        if
        :: drift(0); drift(1); drift(2);
            for (r : 0 .. 1) { left[r] = max(left[r], 1) - 1; strayed[r] = (left[r] > 0 -> strayed[r] : 0) }
            if
            :: age < AGE_MAX ->
                age++;
#ifndef LOWER_END_STANDS
                low--;
#endif
#ifndef UPPER_END_STANDS
                high++
#endif
            :: else -> age = AGE_MAX + 1; low = 0; high = 0
            fi
        :: age = 0; low = min(clock[0], clock[1]); high = max(clock[0], clock[1]);
#ifndef LEAVES_OUT_ITS_OWN
            low = min(low, clock[2]); high = max(high, clock[2]);
#endif
            for (r : 0 .. 1) { if :: strayed[r] = 0; left[r] = 0 :: skip fi }
        :: select (r : 0 .. 1); select (from : 0 .. 2); select (by : -1 .. 1);
            if
            :: from != r && clock[from] + by <= REACH && clock[from] + by >= -REACH ->
                clock[r] = clock[from] + by;
#if defined(TAKES_FAR_TIME_AS_EXACT)
                stray(r, strayed[from])
#elif defined(INHERITS_NOTHING)
                stray(r, 1)
#else
                stray(r, strayed[from] + 1)
#endif
            :: else
            fi
        :: select (r : 0 .. 1); select (by : -REACH .. REACH); clock[r] = by;
#ifndef TRUSTS_ONE_WITNESS
            stray(r, UNBOUNDED)
#endif
        fi;
        for (r : 0 .. 1) {
            if
            :: age <= AGE_MAX && strayed[r] < UNBOUNDED ->
                assert(clock[r] - strayed[r] <= max(high, clock[2]) && min(low, clock[2]) <= clock[r] + strayed[r])
            :: else
            fi
        }
        r = 0; from = 0; by = 0
    }
    od
}
