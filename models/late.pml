/*
 * Joining while the sources of two regions are apart: see ordering/src/joining.rs.
 * What must hold: no stamp is below a time that any gate has let out.
 *
 * Machines 0 and 1 are one region, and 2 and 3 another. The sources step once, forward or with BACK back, one region's first. As in joining.pml
 * a clock is just its line. A run that began after the step has lasted once both regions have stepped. A region's masters may be in holdover, and so
 * stay behind their sources, and a machine may not hear them. It is fresh only if it is on its sources' line. Counters are right, and a round is one step.
 *
 * Without RETIRED the step hides in any answer from the other region. Whether a clock has seen the step makes no difference.
 * Any machine may lose its support, and join again by the fourth rule.
 * A doubt counts as that much more on the stamp and less at the gate, which is what waiting so long comes to.
 * With RETIRED the step is large, and machine 3 is retired: it serves only while it is fresh.
 *
 * Left out: bars, which keep order once a step back is complete; the third rule, which is in support.pml; progress.
 * REACH must fail: it shows that a machine does serve the new line before the other region has stepped.
 */
#define N 4
#define OLD 2
#ifdef BACK
#define NEW (OLD - 1)
#else
#define NEW (OLD + 1)
#endif

byte clock[N] = OLD, source[2] = OLD, masters[2] = OLD, doubt[N], highest;
bool has_joined[N] = true, has_lapsed[N];
hidden byte i, j, least;

#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))
#define is_fresh(n) (clock[n] == source[(n) / 2])
#define hears_masters(n) (clock[n] == masters[(n) / 2])
#define has_lasted (source[0] == source[1] && source[0] != OLD)
#ifdef RETIRED
#define is_sharp(n, a) true
#define serves(n) (has_joined[n] && (n != 3 || is_fresh(n)))
#else
#define is_sharp(n, a) ((n) / 2 == (a) / 2)
#define serves(n) has_joined[n]
#endif
#define agrees(n, a) (is_sharp(n, a) -> clock[n] == clock[a] : hears_masters(a))
/* The most that the answer can hide is measured, so it is at least what it does hide. */
#ifdef NO_DOUBT
#define hides(n, a) 0
#elif defined(HOLDOVER_ENDS_A_DOUBT)
#define hides(n, a) (clock[n] != clock[a] && !(has_lasted && is_fresh(a) && hears_masters(n)))
#else
#define hides(n, a) (clock[n] != clock[a])
#endif
#define through(n, a) min(hides(n, a) + doubt[n], 1)
#ifdef DOUBT_ONLY_AT_THE_GATE
#define stamp(f, w) max(clock[f], clock[w])
#else
#define stamp(f, w) max(clock[f] + doubt[f], clock[w])
#endif
/* Without a witness's check, which a hidden step passes. */
#define are_a_pair(f, w) (f != w && serves(f) && serves(w) && (clock[f] == clock[w] || !is_sharp(f, w)))
inline answer() {
    /* Bars cover what was let out before a step back, but not what still is. */
    highest = (NEW < OLD && has_lasted -> 0 : highest);
    for (i : 0 .. N - 1) {
        for (j : 0 .. N - 1) {
            highest = (are_a_pair(i, j) -> max(highest, min(clock[i] - doubt[i], clock[j])) : highest)
        }
    };
    for (i : 0 .. N - 1) {
        for (j : 0 .. N - 1) {
            if
            :: are_a_pair(i, j) ->
#ifdef REACH
                assert(has_lasted || clock[i] == OLD || clock[j] == OLD);
#endif
                assert(stamp(i, j) >= highest)
            :: else
            fi
        }
    };
    skip
}
inline join(a) { doubt[a] = (has_joined[a] -> min(doubt[a], least) : least); has_joined[a] = true; answer() }

#define RUN(a) :: d_step { clock[a] = masters[a / 2]; has_joined[a] = false; has_lapsed[a] = false; doubt[a] = 0 }
#ifdef A_LAPSE_ENDS_A_DOUBT
#define lapsed_with(a) 0
#else
#define lapsed_with(a) doubt[a]
#endif
#define LAPSE(a) :: d_step { has_joined[a] && (doubt[a] == 0 || has_lasted) -> has_joined[a] = false; has_lapsed[a] = true }
#define AGAIN(a, n) :: d_step { has_lapsed[a] && (has_joined[n] || has_lapsed[n]) && agrees(n, a) && !hides(n, a) -> least = lapsed_with(a); join(a) }
/* By the first rule, and by the second, which leaves the third machine behind. */
#define BY(a, m, n) :: d_step { agrees(m, a) && agrees(n, a) && has_joined[m] && has_joined[n] -> least = max(through(m, a), through(n, a)); join(a) } \
    :: d_step { agrees(m, a) && agrees(n, a) -> least = max(hides(m, a), hides(n, a)); join(a) }
#ifdef DOUBT_ENDS_BY_ITSELF
#define TIMER(a) :: d_step { has_lasted -> doubt[a] = 0; answer() }
#else
#define TIMER(a)
#endif
#define MACHINE(a, b, c, d) RUN(a) LAPSE(a) AGAIN(a, b) AGAIN(a, c) AGAIN(a, d) BY(a, b, c) BY(a, b, d) BY(a, c, d) TIMER(a)
#ifdef RETIRED_IS_NEVER_MISSED
#define may_lag(a, n) false
#else
#define may_lag(a, n) (a != 2 && n != 2 && !has_lasted)
#endif
#define WITHOUT_RETIRED(a, n) :: d_step { agrees(n, a) && !may_lag(a, n) -> least = 0; join(a) }

init {
    d_step { answer() };
    do
    :: source[0] = NEW
    :: source[1] = NEW
    :: masters[0] = source[0]
    :: masters[1] = source[1]
    MACHINE(0, 1, 2, 3) MACHINE(1, 0, 2, 3) MACHINE(2, 0, 1, 3) MACHINE(3, 0, 1, 2)
#ifdef RETIRED
    WITHOUT_RETIRED(0, 1) WITHOUT_RETIRED(1, 0) WITHOUT_RETIRED(0, 2) WITHOUT_RETIRED(2, 0) WITHOUT_RETIRED(1, 2) WITHOUT_RETIRED(2, 1)
#endif
    od
}
